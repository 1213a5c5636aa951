// How fast one connection sends bulk data. It needs no setting, since it follows the demand: a lone
// segment leaves as a trickle, and a steady stream of them soon has the whole link.
#pragma once

#include <cmath>

#include "runtime/base/units.h"

namespace millpond::rpc {

class BulkPace {
 public:
  explicit BulkPace(Time now) : noted_(now) {}

  // The bytes a second to send at, once `bytes` have joined the `backlog`.
  uint64_t admit(Time now, uint64_t bytes, uint64_t backlog) {
    // No message takes longer than this, so the pings behind it are answered in time.
    constexpr double kBacklogSeconds = 0.25;
    constexpr double kLeast = 12 * kMiB;
    lately_ = lately_ * std::exp(-in_seconds(now - noted_)) + static_cast<double>(bytes);
    noted_ = now;
    return static_cast<uint64_t>(kLeast + 2 * lately_ +
                                 static_cast<double>(backlog + bytes) / kBacklogSeconds);
  }

 private:
  Time noted_;
  double lately_ = 0;  // bytes in about the last second
};

}  // namespace millpond::rpc
