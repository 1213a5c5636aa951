// Which parts of a disk hold data.
#pragma once

#include <functional>
#include <vector>

#include "host/disk/layer_view.h"
#include "host/disk/overlay.h"
#include "host/nbd/export.h"

namespace millpond::disk {

// A range that was written, or zeroed, since `view`.
struct Logged {
  Piece range;
  bool zero = false;
};

struct Surveyed {
  std::vector<nbd::Run> runs;  // they cover the window
  size_t extents = 0;          // how many it took to find them
};
Task<Surveyed> survey_window(const LayerView& view, std::vector<Logged> logged, Piece window);

// Runs from `offset` on, which cover at least a MiB of the range if it has that. A client may want
// only the first, and ask again for each, so it stops after some dozens of extents.
Task<std::vector<nbd::Run>> allocation_of(map::PageCache& pages, uint64_t offset, uint64_t length,
                                          std::function<Task<Surveyed>(Piece)> survey);

}  // namespace millpond::disk
