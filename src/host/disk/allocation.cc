#include "host/disk/allocation.h"

namespace millpond::disk {

Task<std::vector<nbd::Run>> allocation_of(const LayerView& view, std::vector<Logged> logged,
                                          uint64_t offset, uint64_t length) {
  // An overlay whose "records" are only these two.
  constexpr Seq kHole = 0;
  constexpr Seq kData = 1;
  Overlay kinds;
  kinds.add({offset, length, kHole});
  for (const map::Extent& extent : co_await view.locate(blocks_of(offset, length))) {
    kinds.add({extent.blocks.first * kBlockBytes, extent.blocks.count * kBlockBytes, kData});
  }
  for (const Logged& change : logged) {
    kinds.add({change.range.offset, change.range.length, change.zero ? kHole : kData});
  }

  std::vector<nbd::Run> runs;
  for (const Piece& piece : kinds.find(offset, length)) {
    const bool hole = piece.seq == kHole;
    if (runs.empty() || runs.back().hole != hole) runs.push_back({.hole = hole});
    runs.back().length += piece.length;
  }
  co_return runs;
}

}  // namespace millpond::disk
