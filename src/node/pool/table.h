// What a segment keeps before its blocks: their seals and, if it is scattered, where each lies.
//
//   aligned:   | a Seal for each slot | zeros |
//   scattered: | a Seal for each slot | a Place for each slot | count, checksum | pins | zeros |
//   paired:    the same, with a second Place for each slot after the first ones
//   packed:    | a Seal for each slot | for each, a uint32_t for where it ends after the table |
//   packed and scattered: as paired, with a Stretch for each Place
//
// In the last two the blocks follow at once, and not from the next block of the device. Only
// older programs wrote the second and the third.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "node/log/lender.h"
#include "node/pool/format.h"

namespace millpond::poolstore {

// Where one block of a scattered segment is, or one piece of it. What no piece covers is zeros.
struct Place {
  // Of the log. Its first holds no data, and so stands for "among the segment's own blocks", or for
  // a second piece that there is not.
  uint32_t sector = 0;
  // Unless this is zero, an LZ4 record starts at that sector, and the piece is within its data.
  uint16_t packed_sectors : 10 = 0;
  // Of the block, which the piece does not cover.
  uint16_t sectors_before : 3 = 0;
  uint16_t sectors_after : 3 = 0;
  uint16_t sectors_into_data = 0;

  bool is_own() const { return sector == 0; }
  // The piece's bytes within its block. In a damaged table they may be none.
  uint64_t start() const { return sectors_before * kSectorBytes; }
  uint64_t end() const { return std::max(start(), kBlockBytes - sectors_after * kSectorBytes); }
  uint64_t length() const { return end() - start(); }
};
static_assert(sizeof(Place) == 8);

// Where a piece of a packed and scattered segment is in the log, or a whole block after its table.
struct Stretch {
  uint64_t position : 48 = 0;
  uint64_t length : 15 = 0;
  uint64_t is_own : 1 = 0;
};
static_assert(sizeof(Stretch) == sizeof(Place));
using Stretches = std::array<Stretch, 2>;  // of one slot

using logstore::Pins;

constexpr uint32_t places_per_slot(Form form) { return form == Form::kScattered ? 1 : 2; }

// A scattered segment has at most a pin for each slot.
constexpr uint64_t table_bytes(Form form, uint32_t blocks) {
  if (form == Form::kPacked) return blocks * pool::kPackedSlotBytes;
  const uint64_t slot_bytes =
      sizeof(pool::Seal) + places_per_slot(form) * sizeof(Place) + sizeof(Pins::value_type);
  return is_scattered(form) ? blocks * slot_bytes + 8 : seal_blocks(blocks) * kBlockBytes;
}
constexpr uint64_t table_blocks(Form form, uint32_t blocks) {
  return ceil_div(table_bytes(form, blocks), kBlockBytes);
}
// The size of a segment in a packed form, with this much after its table.
constexpr uint64_t packed_blocks(Form form, uint32_t blocks, uint64_t data_bytes) {
  return ceil_div(table_bytes(form, blocks) + data_bytes, kBlockBytes);
}

struct NewSegment {
  Name name;
  uint32_t group_version = 0;
  pool::SealedBlocks blocks = {};  // one with no data is stored as damaged, unless the log holds it
  uint64_t fill_limit = UINT64_MAX;
  bool replace = false;     // takes the place of a damaged or scattered copy
  bool is_upkeep = false;   // cleaning, repair or settling, for which no guest is waiting
  bool is_awaited = false;  // it is a guest's write, which has not been answered
  // Only if it is scattered.
  std::vector<Stretches> logged = {};  // for each slot; both are empty for its own blocks
  Pins pins = {};

  uint32_t count() const { return static_cast<uint32_t>(blocks.size()); }
  Form form() const;
  bool has_holes() const { return logged.empty() && !is_complete(blocks); }
  bool has_plain_blocks() const;
  // Of guests, and not pages of maps.
  bool has_plain_data() const;
  // The size of its image, in blocks.
  uint64_t stored() const;
  // The same, with room to settle it.
  uint64_t counted() const;
  // What goes to the device, end to end.
  std::vector<Bytes> image() const;
};

// Throws kDamaged unless a block that has been sent matches its seal.
inline void check_arrival(pool::Address address, const pool::SealedBlock& block) {
  if (!is_intact(address, block)) {
    throw Error(Code::kDamaged, "a segment was damaged on its way to the node");
  }
}

// From the table of a scattered segment of `blocks` blocks. Second places count on from the first.
Place place_in(ByteSpan table, uint32_t blocks, uint32_t index);
// From the table of a segment in either packed form. Both are empty if they cannot be a block's.
Stretches stretches_in(ByteSpan table, Form form, uint32_t blocks, uint32_t slot);
// NewSegment::counted, from the table of a scattered segment whose image has `stored` blocks.
uint64_t counted_blocks(ByteSpan table, Form form, uint32_t blocks, uint64_t stored);
// Nothing if the table is damaged.
std::optional<Pins> pins_in(ByteSpan table, Form form, uint32_t blocks, pool::SegmentId id);

}  // namespace millpond::poolstore
