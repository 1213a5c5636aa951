#include "host/disk/snapshot_diff.h"

#include "host/disk/fresh_view.h"

namespace millpond::disk {

// Either chain may be the stale one.
Task<> SnapshotDiff::reload(std::shared_ptr<const LayerView> stale) {
  if (view() != stale) co_return;
  co_await base_.reload(base_.view());
  co_await snapshot_.reload(stale);
}

Task<std::vector<nbd::Run>> SnapshotDiff::changes(uint64_t offset, uint64_t length) {
  // A client may want only the first run, and ask again for each. So it looks far only while it
  // finds little.
  constexpr size_t kEnoughExtents = 32;
  map::Chain::Difference difference;
  for (uint64_t window = kMiB;; window *= 8) {
    const map::BlockRange range = blocks_of(offset, std::min(window, length));
    difference = co_await with_fresh_view(env_, *this, [this, range](const LayerView& view) {
      return view.below.compare(base_.view()->below, range);
    });
    if (window >= length || difference.blocks.size() >= kEnoughExtents) break;
  }
  std::vector<nbd::Run> runs;
  uint64_t reached = offset;
  const auto run_to = [&](uint64_t block, bool unchanged) {
    const uint64_t end = std::min(block * kBlockBytes, offset + length);
    if (end > reached) runs.push_back({end - std::exchange(reached, end), unchanged});
  };
  for (const map::Extent& extent : difference.blocks) {
    run_to(extent.blocks.first, true);
    run_to(extent.blocks.end(), false);
  }
  run_to(difference.end, true);
  co_return runs;
}

}  // namespace millpond::disk
