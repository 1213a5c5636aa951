// Which parts of a disk hold data.
#pragma once

#include <vector>

#include "host/disk/layer_view.h"
#include "host/disk/overlay.h"
#include "host/nbd/export.h"

namespace millpond::disk {

// The most that one answer covers, which bounds its work and its size.
inline constexpr uint64_t kMostAllocationBytes = kGiB;

// A range that was written, or zeroed, since `view`.
struct Logged {
  Piece range;
  bool zero = false;
};

// Runs that cover the whole range.
Task<std::vector<nbd::Run>> allocation_of(const LayerView& view, std::vector<Logged> logged,
                                          uint64_t offset, uint64_t length);

}  // namespace millpond::disk
