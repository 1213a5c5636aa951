// Spaces transfers out in time so that they keep to a rate.
#pragma once

#include <algorithm>

#include "runtime/io/task.h"

namespace millpond::poolstore {

class Pacer {
 public:
  // Time that went unused is made up in a burst, to the extent of `slack`.
  Pacer(Scheduler& scheduler, Duration slack) : scheduler_(scheduler), slack_(slack) {}

  // Waits until the bytes of earlier calls have had their time. A rate of zero is no limit.
  Task<> pass(uint64_t bytes, uint64_t bytes_per_second) {
    if (bytes_per_second == 0) co_return;
    const Time now = scheduler_.now();
    const Time start = std::max(next_, now - slack_);
    next_ = start + Duration(bytes * (1s / 1ns) / bytes_per_second);
    if (start > now) co_await scheduler_.sleep_until(start);
  }

 private:
  Scheduler& scheduler_;
  Duration slack_;
  Time next_ = Time::min();
};

}  // namespace millpond::poolstore
