#include "runtime/os/strain.h"

#include <algorithm>
#include <ctime>

namespace millpond::os {
namespace {

constexpr Duration kSpan = 20ms;
// Shares of a core. Help lowers the share, so between the two only a span without it shows whether
// it is still needed. That comes ever more seldom while the answer is yes.
constexpr double kStrained = 0.7;
constexpr double kRelaxed = 0.2;
constexpr Duration kShortestTerm = 60ms;
constexpr Duration kLongestTerm = 1s;
constexpr size_t kLeastHelpedBytes = 32 * kKiB;

}  // namespace

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// It goes by the thread's own time on a core, so a machine that has no core to spare gives no help.
void Strain::watch(Time now, Duration polled) {
  if (now < since_ + kSpan) return;
  const Duration worked = thread_cpu_time() - polled;
  const double share = 1.0 * (worked - worked_before_) / (now - since_);
  if (!wants_help()) {
    term_ = share > kStrained ? std::clamp(2 * term_, kShortestTerm, kLongestTerm) : 0ns;
    helped_until_ = now + term_;
    if (term_ > 0ns) least_helped_ = kLeastHelpedBytes;
  } else if (share < kRelaxed || (share < kStrained && now >= helped_until_)) {
    least_helped_ = SIZE_MAX;
  }
  since_ = now;
  worked_before_ = worked;
}

void Strain::always_help() {
  since_ = kNever - kSpan;
  least_helped_ = kLeastHelpedBytes;
}

}  // namespace millpond::os
