// What a map says about a run of blocks.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "protocol/pool/lost_sectors.h"

namespace millpond::map {

struct BlockRange {
  uint64_t first = 0;
  uint64_t count = 0;

  uint64_t end() const { return first + count; }
  bool operator==(const BlockRange&) const = default;
};

// Every block that a map can describe.
inline constexpr BlockRange kAllBlocks{0, uint64_t{1} << 52};

// Where a map keeps the patches of a disk's blocks, and the way back.
inline BlockRange patches_of(BlockRange blocks) {
  return {blocks.first + pool::kFirstPatch, blocks.count};
}
inline BlockRange patched_by(BlockRange patches) {
  return {patches.first - pool::kFirstPatch, patches.count};
}

// Empty if they do not overlap.
inline BlockRange intersect(BlockRange a, BlockRange b) {
  const uint64_t first = std::max(a.first, b.first);
  return {first, std::max(first, std::min(a.end(), b.end())) - first};
}

// Blocks in consecutive slots of one segment or, with no address, zeros that hide the parent.
struct Extent {
  BlockRange blocks;
  std::optional<pool::Address> address;

  // The part that lies within `range`, which must overlap it.
  Extent clip(BlockRange range) const {
    const BlockRange part = intersect(blocks, range);
    if (!address) return {part, std::nullopt};
    return {part, *address + (part.first - blocks.first)};
  }

  bool operator==(const Extent&) const = default;
};

// Always sorted, and never overlapping.
using Extents = std::vector<Extent>;

// Adds `extent` at the end, as part of the last one if it continues that.
void append(Extents& extents, const Extent& extent);

// The parts of `extents` within `range`.
Extents clip(std::span<const Extent> extents, BlockRange range);

// The parts of `extents` outside every extent of `holes`.
Extents subtract(std::span<const Extent> extents, std::span<const Extent> holes);

// `upper`, and the parts of `lower` that it does not hide.
Extents overlay(std::span<const Extent> lower, std::span<const Extent> upper);

// How many blocks have an address.
uint64_t count_data(std::span<const Extent> extents);

}  // namespace millpond::map
