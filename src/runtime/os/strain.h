// Whether a loop is so busy that other threads should make its large copies and do its encryption.
// Handing work over costs two wake-ups, so a loop with time to spare does everything itself.
#pragma once

#include "runtime/base/units.h"

namespace millpond::os {

Duration thread_cpu_time();

class Strain {
 public:
  // Called by the loop's thread, once a turn. What it has `polled` so far is no work.
  void watch(Time now, Duration polled = {});
  bool wants_help() const { return least_helped_ != SIZE_MAX; }
  bool wants_help_with(size_t bytes) const { return bytes >= least_helped_; }
  // For tests.
  void always_help();

 private:
  Time since_;
  Duration worked_before_{};
  Duration term_{};  // of the latest help
  Time helped_until_;
  size_t least_helped_ = SIZE_MAX;
};

}  // namespace millpond::os
