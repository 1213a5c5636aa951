#include "host/disk/allocation.h"

namespace millpond::disk {
namespace {

constexpr uint64_t kMostBytes = kGiB;
// A window bounds the memory of a request, and how long it works without a rest.
constexpr uint64_t kFirstWindowBytes = kMiB;
constexpr uint64_t kMostWindowBytes = 8 * kMiB;
constexpr size_t kEnoughExtents = 64;
// While they are all one run, none of the work is wasted.
constexpr size_t kEnoughExtentsInOneRun = 4096;
// What a window costs besides its extents, in the same unit.
constexpr size_t kWindowCost = 32;

void extend(std::vector<nbd::Run>& runs, nbd::Run run) {
  if (runs.empty() || runs.back().hole != run.hole) runs.push_back({.hole = run.hole});
  runs.back().length += run.length;
}

}  // namespace

Task<Surveyed> survey_window(const LayerView& view, std::vector<Logged> logged, Piece window) {
  // An overlay whose "records" are only these two.
  constexpr Seq kHole = 0;
  constexpr Seq kData = 1;
  Overlay kinds;
  kinds.add({window.offset, window.length, kHole});
  const map::Extents extents = co_await view.locate(blocks_of(window.offset, window.length));
  for (const map::Extent& extent : extents) {
    kinds.add({extent.blocks.first * kBlockBytes, extent.blocks.count * kBlockBytes, kData});
  }
  for (const Logged& change : logged) {
    kinds.add({change.range.offset, change.range.length, change.zero ? kHole : kData});
  }

  Surveyed surveyed{.extents = extents.size() + logged.size()};
  for (const Piece& piece : kinds.find(window.offset, window.length)) {
    extend(surveyed.runs, {piece.length, piece.seq == kHole});
  }
  co_return surveyed;
}

Task<std::vector<nbd::Run>> allocation_of(map::PageCache& pages, uint64_t offset, uint64_t length,
                                          std::function<Task<Surveyed>(Piece)> survey) {
  length = std::min(length, kMostBytes);
  std::vector<nbd::Run> runs;
  size_t extents = 0;
  for (uint64_t done = 0;
       done < length && extents < (runs.size() > 1 ? kEnoughExtents : kEnoughExtentsInOneRun);) {
    const uint64_t bytes = std::clamp(done, kFirstWindowBytes, kMostWindowBytes);
    const Piece window{offset + done, std::min(bytes, length - done)};
    const Surveyed surveyed = co_await survey(window);
    for (const nbd::Run run : surveyed.runs) extend(runs, run);
    done += window.length;
    extents += surveyed.extents;
    if (pages.tired(kWindowCost + surveyed.extents)) co_await pages.rest();
  }
  co_return runs;
}

}  // namespace millpond::disk
