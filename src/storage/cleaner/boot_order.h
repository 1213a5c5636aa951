// The order in which the cleaner lays out a disk's blocks: as its boots read them, and then the
// rest.
#pragma once

#include <algorithm>

#include "storage/map/boot_list.h"

namespace millpond::cleaner {

class BootOrder {
 public:
  BootOrder() = default;
  explicit BootOrder(const map::BootList& list) {
    uint64_t rank = 0;
    for (const map::BootRange& range : list) {
      ranges_.push_back({range.blocks, rank});
      rank += range.blocks.count;
    }
    std::ranges::stable_sort(ranges_, {}, &Ranked::first);
  }

  uint64_t rank_of(uint64_t block) const {
    const uint64_t earliest = block - std::min(block, map::BootRange::kMostBlocks);
    for (auto at = std::ranges::lower_bound(ranges_, earliest, {}, &Ranked::first);
         at != ranges_.end() && at->first() <= block; ++at) {
      if (block < at->blocks.end()) return at->rank + block - at->first();
    }
    return kFirstOtherRank + block;
  }
  static bool is_of_boot(uint64_t rank) { return rank < kFirstOtherRank; }

 private:
  struct Ranked {
    map::BlockRange blocks;
    uint64_t rank = 0;

    uint64_t first() const { return blocks.first; }
  };
  static constexpr uint64_t kFirstOtherRank = uint64_t{1} << 32;

  std::vector<Ranked> ranges_;  // they may overlap
};

}  // namespace millpond::cleaner
