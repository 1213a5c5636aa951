#include "storage/map/view.h"

namespace millpond::map {

View::View(const View& below, const Extents& extents, uint32_t owner) {
  CHECK(Packed{.owner = owner}.owner == owner);
  runs_.reserve(below.runs_.size() + 2 * extents.size());
  const auto add = [&](uint32_t start, uint32_t layer) {
    if (runs_.empty() || runs_.back().owner != layer) runs_.push_back({start, layer});
  };
  auto lower = below.runs_.begin();
  const auto show_lower = [&](uint32_t from, uint32_t to) {
    if (from == to) return;
    while (lower + 1 != below.runs_.end() && lower[1].start <= from) ++lower;
    add(from, lower->owner);
    while (lower + 1 != below.runs_.end() && lower[1].start < to) {
      ++lower;
      add(lower->start, lower->owner);
    }
  };
  uint32_t from = 0;
  for (const Extent& extent : extents) {
    const uint32_t start = extent.blocks.first % kWindowBlocks;
    show_lower(from, start);
    add(start, owner);
    from = start + extent.blocks.count;
  }
  show_lower(from, kWindowBlocks);
  runs_.shrink_to_fit();
}

View::Run View::run_from(uint64_t block) const {
  const uint64_t offset = block % kWindowBlocks;
  const auto next =
      std::ranges::partition_point(runs_, [&](Packed run) { return run.start <= offset; });
  const uint64_t end = next == runs_.end() ? kWindowBlocks : next->start;
  return {{block, end - offset}, next[-1].owner};
}

}  // namespace millpond::map
