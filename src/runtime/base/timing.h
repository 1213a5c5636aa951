// Small sums on times.
#pragma once

#include <algorithm>

#include "runtime/base/mix.h"
#include "runtime/base/units.h"

namespace millpond {

// For a field of a report, which holds over an hour.
inline uint32_t in_microseconds(Duration time) {
  return static_cast<uint32_t>(std::min<int64_t>(time / 1us, UINT32_MAX));
}

// The instants of a host's periodic work. All of it falls on the same ones, and so shares its
// wake-ups. Another host's are different even if the clock is the same, or nodes would get all
// hosts' messages at once, and guests would wait behind them.
class Ticks {
 public:
  explicit Ticks(uint64_t seed) : phase_(mix(seed, 0) % Duration(1h).count()) {}

  Time next(Time now, Duration period) const {
    return now - (now.time_since_epoch() + phase_) % period + period;
  }

 private:
  Duration phase_;
};

}  // namespace millpond
