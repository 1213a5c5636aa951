// A guest may write a part of a block of which no good copy is left. The block is then stored with
// the rest marked as lost, a bit for each sector, in its tag. Its tag is not the one that the map
// expects, so ordinary reads refuse it whole.
#pragma once

#include "protocol/pool/blocks.h"

namespace millpond::pool {

using Sectors = uint8_t;
inline constexpr Sectors kAllSectors = 0xff;
inline constexpr int kLostSectorsShift = 54;

// Those that a range of bytes within one block covers.
constexpr Sectors sectors_of(uint64_t offset, uint64_t length) {
  return ((1U << length / kSectorBytes) - 1) << offset % kBlockBytes / kSectorBytes;
}

// All three are for guest data, and not for pages of maps.
constexpr uint64_t tag_of(uint64_t block, Sectors lost) {
  return block | uint64_t{lost} << kLostSectorsShift;
}
constexpr uint64_t block_of(uint64_t tag) { return tag & ~tag_of(0, kAllSectors); }
constexpr Sectors lost_in(uint64_t tag) { return static_cast<Sectors>(tag >> kLostSectorsShift); }

// A patch has some sectors of a block, and leaves the rest to the block's ordinary entry. Maps and
// tags number it as this plus its block. The sectors that it lacks are zeros, and marked as lost.
inline constexpr uint64_t kFirstPatch = uint64_t{1} << 40;
// Of guest data, be it a patch or not.
constexpr uint64_t disk_block_of(uint64_t tag) { return tag % kFirstPatch; }

// Of any block.
constexpr bool has_lost_sectors(uint64_t tag) {
  return (tag & kPageTag) == 0 && block_of(tag) < kFirstPatch && lost_in(tag) != 0;
}

}  // namespace millpond::pool
