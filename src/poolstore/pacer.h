// Spaces transfers out in time so that they keep to a rate.
#pragma once

#include <algorithm>

#include "io/task.h"

namespace millpond::poolstore {

class Pacer {
 public:
  explicit Pacer(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Waits until the bytes of earlier calls have had their time. A rate of zero is no limit.
  Task<> pass(uint64_t bytes, uint64_t bytes_per_second) {
    if (bytes_per_second == 0) co_return;
    const Time now = scheduler_.now();
    const Time start = std::max(next_, now - kSlack);
    next_ = start + Duration(bytes * (1s / 1ns) / bytes_per_second);
    if (start > now) co_await scheduler_.sleep_until(start);
  }

 private:
  // Time lost to a late wake-up or a sync is made up, to this extent.
  static constexpr Duration kSlack = 20ms;

  Scheduler& scheduler_;
  Time next_ = Time::min();
};

}  // namespace millpond::poolstore
