#include "runtime/os/standing_timer.h"

#include <algorithm>

namespace millpond::os {

void StandingTimer::ring_by(Ring& ring, Time deadline, Time now) {
  constexpr Duration kFarOff = 1h;
  constexpr Duration kLongestGap = 100ms;
  constexpr int kGapsToSpare = 4;
  usual_gap_ += (std::min(now - std::exchange(last_call_, now), kLongestGap) - usual_gap_) / 16;
  deadline = std::min(deadline, now + kFarOff);
  const bool may_stay = rings_at_ < deadline && rings_at_ - now > kGapsToSpare * usual_gap_;
  if (rings_at_ == deadline || may_stay) return;

  delay_ = {.tv_sec = (deadline - now) / 1s, .tv_nsec = ((deadline - now) % 1s).count()};
  if (std::exchange(rings_at_, deadline) == kNever) {
    ring.start(*this, [&](io_uring_sqe* entry) { io_uring_prep_timeout(entry, &delay_, 0, 0); });
  } else {
    // If it has rung meanwhile, this fails, and its completion ends the wait.
    ring.move_timeout(*this, delay_);
  }
}

}  // namespace millpond::os
