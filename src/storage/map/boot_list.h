// A disk's boot list: the blocks that its latest boots read, in order. It is only a hint.
//
// It is stored as data of the disk, at blocks that no guest can address. So snapshots, rollbacks,
// merges, cleaning and repair keep it without knowing of it. See docs/dev/formats/map.md.
#pragma once

#include "storage/map/extent.h"

namespace millpond::map {

inline constexpr BlockRange kBootListBlocks{uint64_t{1} << 39, 64};

struct BootRange {
  static constexpr uint64_t kMostBlocks = 64;

  BlockRange blocks;
  uint8_t age = 0;  // how many of the boots on record have come since one read it

  bool operator==(const BootRange&) const = default;
};

using BootList = std::vector<BootRange>;
inline constexpr size_t kMostBootListRanges = kBootListBlocks.count * kBlockBytes / 8;

// Gives whole blocks.
Bytes encode_boot_list(const BootList& list);
// Leaves out the entries that make no sense.
BootList decode_boot_list(ByteSpan blocks);

// `extents` are what a map or a chain has for kBootListBlocks. Parts that are damaged or missing
// are left out. It waits for nodes as any read does.
Task<BootList> read_boot_list(pool::BlockSource& source, Extents extents,
                              pool::Purpose purpose = pool::Purpose::kUpkeep);

}  // namespace millpond::map
