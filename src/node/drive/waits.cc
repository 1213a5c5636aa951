#include "node/drive/waits.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "runtime/base/median.h"

namespace millpond::drive {
namespace {

constexpr size_t kPeriodsKept = 9;
constexpr size_t kPeriodsNeeded = 5;
// Hosts stop writing to a slow drive, which must not clear its name at once.
constexpr Duration kPeriodMemory = 30s;

}  // namespace

void Waits::count_waiting() {
  const Time now = clock_.now();
  waited_ += (now - std::exchange(counted_, now)) * waiting_;
}

void Waits::begin() {
  count_waiting();
  if (waiting_++ == 0) progress_ = counted_;
}

void Waits::end() {
  count_waiting();
  --waiting_;
  ++ended_;
  progress_ = counted_;
}

// By Little's law, the mean is the time that all have waited over the number that have ended.
void Waits::close_period() {
  count_waiting();
  if (ended_ > 0 || !is_idle()) {
    periods_.push_back({counted_, std::max(waited_ / std::max(ended_, 1U), stuck_for())});
  }
  waited_ = 0ns;
  ended_ = 0;
  while (periods_.size() > kPeriodsKept ||
         (!periods_.empty() && periods_.front().ended + kPeriodMemory < counted_)) {
    periods_.pop_front();
  }
  estimate();
}

// Too few periods can confirm that a drive is as slow as it was, but not that it has become slow.
void Waits::estimate() {
  std::vector<Duration> means;
  means.reserve(periods_.size());
  for (const Period& period : periods_) means.push_back(period.mean);
  const Duration middle = median(std::move(means));
  if (periods_.size() >= kPeriodsNeeded) established_ = middle;
  typical_ = std::min(middle, established_);
}

}  // namespace millpond::drive
