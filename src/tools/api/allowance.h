// A token bucket: how much a caller may do, at a steady rate with room for a burst.
#pragma once

#include <algorithm>
#include <chrono>

#include "runtime/base/units.h"

namespace millpond::api {

class Allowance {
 public:
  Allowance(double per_second, double burst) : per_second_(per_second), burst_(time_for(burst)) {}

  bool is_spent(Time now) const { return whole_at_ > now + burst_; }
  bool is_whole(Time now) const { return whole_at_ <= now; }
  // It may be overdrawn, since the cost of a call is known only once that is done.
  void spend(Time now, double amount) { whole_at_ = std::max(whole_at_, now) + time_for(amount); }

 private:
  Duration time_for(double amount) const {
    return std::chrono::duration_cast<Duration>(amount / per_second_ * 1s);
  }

  double per_second_;
  Duration burst_;
  Time whole_at_ = Time::min();
};

}  // namespace millpond::api
