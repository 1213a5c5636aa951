#include "tools/bucket/extents.h"

namespace millpond::bucket {
namespace {

Extents overlay_two(const Extents& upper, const Extents& lower) {
  Extents both;
  both.reserve(upper.size() + lower.size());
  auto below = lower.begin();
  const auto show_lower = [&](uint64_t from, uint64_t to) {
    for (; from < to && below != lower.end() && below->offset < to; ++below) {
      if (below->end() > from) both.push_back(below->between(from, to));
      if (below->end() > to) break;
    }
  };
  uint64_t covered = 0;
  for (const Extent& each : upper) {
    show_lower(covered, each.offset);
    both.push_back(each);
    covered = each.end();
  }
  show_lower(covered, UINT64_MAX);
  return both;
}

}  // namespace

Extent Extent::between(uint64_t from, uint64_t to) const {
  Extent part = *this;
  part.offset = std::max(offset, from);
  part.length = std::min(end(), to) - part.offset;
  if (pack != nullptr) part.place += part.offset - offset;
  return part;
}

Extents overlay(std::vector<Extents> lists) {
  // In pairs, so that a long chain copies each extent only a few times.
  for (size_t step = 1; step < lists.size(); step *= 2) {
    for (size_t upper = 0; upper + step < lists.size(); upper += 2 * step) {
      lists[upper] = overlay_two(lists[upper], std::exchange(lists[upper + step], {}));
    }
  }
  return lists.empty() ? Extents() : std::move(lists.front());
}

Extents intersect(const Extents& extents, const Extents& mask) {
  Extents common;
  auto hole = mask.begin();
  for (auto each = extents.begin(); each != extents.end() && hole != mask.end();) {
    if (std::max(each->offset, hole->offset) < std::min(each->end(), hole->end())) {
      common.push_back(each->between(hole->offset, hole->end()));
    }
    ++(each->end() < hole->end() ? each : hole);
  }
  return common;
}

std::vector<Extents> cut_up(const Extents& extents, uint64_t bytes) {
  std::vector<Extents> runs;
  uint64_t room = 0;
  for (const Extent& each : extents) {
    for (uint64_t from = each.offset; from < each.end();) {
      if (room == 0) {
        runs.emplace_back();
        room = bytes;
      }
      const Extent& part = runs.back().emplace_back(each.between(from, from + room));
      room -= part.length;
      from = part.end();
    }
  }
  return runs;
}

uint64_t data_bytes(const Extents& extents) {
  uint64_t sum = 0;
  for (const Extent& each : extents) sum += each.pack == nullptr ? 0 : each.length;
  return sum;
}

}  // namespace millpond::bucket
