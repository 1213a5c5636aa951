// Sets of a disk's blocks are kept as rows, with a bit for each block. Private to src/host/cache.
#pragma once

#include <algorithm>

#include "storage/map/extent.h"

namespace millpond::cache {

inline constexpr uint64_t kRowBlocks = 64;

inline uint64_t bits(uint64_t first, uint64_t count) {
  return (count == kRowBlocks ? ~uint64_t{0} : (uint64_t{1} << count) - 1) << first;
}

// Calls `visit(row, bits)`.
void for_each_row(map::BlockRange range, auto visit) {
  for (uint64_t block = range.first; block < range.end();) {
    const uint64_t count = std::min(kRowBlocks - block % kRowBlocks, range.end() - block);
    visit(block / kRowBlocks, bits(block % kRowBlocks, count));
    block += count;
  }
}

}  // namespace millpond::cache
