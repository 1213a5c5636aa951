#include "storage/map/extent.h"

namespace millpond::map {
namespace {

bool continues(const Extent& last, const Extent& next) {
  if (last.blocks.end() != next.blocks.first) return false;
  return last.address ? next.address == *last.address + last.blocks.count : !next.address;
}

// Cuts `upper` out of `lower`, and puts it in the holes if `fill`.
Extents cut(std::span<const Extent> lower, std::span<const Extent> upper, bool fill) {
  Extents result;
  result.reserve(lower.size() + upper.size());
  auto next = lower.begin();
  const auto show_lower = [&](uint64_t from, uint64_t to) {
    if (from == to) return;
    for (; next != lower.end() && next->blocks.first < to; ++next) {
      if (next->blocks.end() > from) append(result, next->clip({from, to - from}));
      if (next->blocks.end() > to) break;
    }
  };
  uint64_t from = 0;
  for (const Extent& extent : upper) {
    show_lower(from, extent.blocks.first);
    if (fill) append(result, extent);
    from = extent.blocks.end();
  }
  show_lower(from, kAllBlocks.end());
  return result;
}

}  // namespace

void append(Extents& extents, const Extent& extent) {
  if (!extents.empty() && continues(extents.back(), extent)) {
    extents.back().blocks.count += extent.blocks.count;
  } else {
    extents.push_back(extent);
  }
}

Extents clip(std::span<const Extent> extents, BlockRange range) {
  Extents result;
  auto next = std::ranges::partition_point(
      extents, [&](const Extent& extent) { return extent.blocks.end() <= range.first; });
  for (; next != extents.end() && intersect(next->blocks, range).count > 0; ++next) {
    result.push_back(next->clip(range));
  }
  return result;
}

Extents subtract(std::span<const Extent> extents, std::span<const Extent> holes) {
  return cut(extents, holes, false);
}

Extents overlay(std::span<const Extent> lower, std::span<const Extent> upper) {
  return cut(lower, upper, true);
}

uint64_t count_data(std::span<const Extent> extents) {
  uint64_t blocks = 0;
  for (const Extent& extent : extents) blocks += extent.address ? extent.blocks.count : 0;
  return blocks;
}

}  // namespace millpond::map
