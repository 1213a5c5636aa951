// When a host uses more than one loop. journal/host-loops.md has the reasons.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::host {

struct LoopOptions {
  // So that even a small host with two disks runs them side by side, and soon moves them.
  void spread_for_tests() {
    most = std::max<size_t>(most, 3);
    disks = 1;
    calm = 2s;
  }

  size_t most = 1;
  // A loop takes this many before the next is used, however quiet they are: they may boot together.
  size_t disks = 32;
  double busy = 0.5;    // of a core. A loop that uses more passes disks on
  Duration calm = 30s;  // for so long before disks are brought together again
  // For tests. In place of the loads, it says for each disk where it is to go, five times a second.
  std::function<std::optional<size_t>(DiskId)> steer{};
};

// With less memory, a loop's batches and its share of the maps would be too small. A busy loop's
// guests and helpers need a core too, and a loop that has to share one costs more for each request.
inline size_t most_loops_for(size_t cores, uint64_t memory_bytes) {
  return std::clamp<size_t>(std::min<size_t>((cores + 1) / 2, memory_bytes / (128 * kMiB)), 1, 16);
}

}  // namespace millpond::host
