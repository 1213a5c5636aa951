// Small sums on times.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond {

// For a field of a report, which holds over an hour.
inline uint32_t in_microseconds(Duration time) {
  return static_cast<uint32_t>(std::min<int64_t>(time / 1us, UINT32_MAX));
}

// Periodic work that waits for this falls on the same instants, and so shares its wake-ups.
inline Time next_multiple(Time now, Duration period) {
  return now - now.time_since_epoch() % period + period;
}

}  // namespace millpond
