#include "host/appender/window.h"

#include <algorithm>
#include <utility>

#include "runtime/base/probe.h"
#include "storage/admission/fair_queue.h"

namespace millpond::appender {
namespace {

// Far less than a lease. A lower bound would starve busy disks of a host whose link merely has a
// bad spell: see journal/congestion.md.
constexpr Duration kTolerableQueue = 50ms;
// Hosts that share a queue must tolerate the same, or the most patient takes the link. Their
// measures of an answer with no queue differ by chance, so all under this count as this.
constexpr Duration kLeastUnqueued = 25ms;
// Every window gains this in every round, and loses in proportion to its size. So all come to
// equal.
constexpr uint64_t kEvenStepBytes = kKiB;
constexpr Duration kShortestRound = 50ms;
constexpr Duration kCongestionRemembered = 5s;
// If the way to the logs has become longer, that is believed at 1 ms in 10 s.
constexpr int64_t kUnqueuedRisesSlowerBy = 10'000;

// What the fair queue leaves in links and drives.
constexpr Duration kTenantsTarget = 15ms;
constexpr Duration kLeastHolding = 3ms;

}  // namespace

Duration Window::tolerable_wait() const {
  return std::max(unqueued_, kLeastUnqueued) + kTolerableQueue;
}

// An engaged fair queue has stopped the rush, and must be able to test a longer queue.
Duration Window::longest_wait() const {
  return tolerable_wait() * (queue_ != nullptr && queue_->is_engaged() ? 12 : 4) / 3;
}

void Window::note_time(Time now, Duration queued, bool is_jittery) {
  is_jittery_ = is_jittery;
  queued_ = queued;
  // Whatever it keeps out of the network would queue there.
  const bool is_holding = queue_ != nullptr && queue_->waited() > kLeastHolding;
  if (is_holding) {
    queued_ += queue_->waited();
    congested_until_ = now + kCongestionRemembered;
  }
  if (queued_ > kCrowdedFrom || is_holding) crowded_until_ = now + kCongestionRemembered;
  if (is_jittery && !is_holding) crowded_until_ = now;
  crowded_since_ = now < crowded_until_ ? std::min(crowded_since_, now) : kNever;
  is_congested_ = is_crowded() && now < congested_until_;
}

void Window::note_tenants(Time now) { tenants_until_ = now + kCongestionRemembered; }

bool Window::steer_queue(Time now, Duration quickest, Duration mean) {
  const bool has_tenants = now < tenants_until_;
  if (has_tenants && has_shrunk_ && quickest > tolerable_wait()) queue_->engage();
  if (!queue_->is_engaged()) return false;
  const Duration in_all = mean - std::max(unqueued_ - kTenantsTarget, 0ns);
  queue_->steer(has_tenants ? in_all : 0s, has_tenants ? kTenantsTarget : kLeastHolding);
  return has_tenants;
}

void Window::note_refusal(uint64_t pending_bytes) {
  bytes_ = std::clamp<uint64_t>(pending_bytes / 2, 1, bytes_);
}

void Window::note_answer(Time now, Duration took, uint64_t pending_bytes) {
  quickest_ = std::min(quickest_, took);
  sum_ += took;
  ++answers_;
  most_pending_ = std::max(most_pending_, pending_bytes);
  // A change shows only in the answers to records that were sent after it.
  if (now - round_began_ < std::max(kShortestRound, quickest_)) return;
  const Duration round = now - std::exchange(round_began_, now);
  const Duration quickest = std::exchange(quickest_, Duration::max());
  const uint64_t used = std::min(bytes_, std::exchange(most_pending_, 0));
  unqueued_ = std::min(quickest, unqueued_ + round / kUnqueuedRisesSlowerBy);
  const Duration mean = std::exchange(sum_, 0s) / std::exchange(answers_, 0);
  // Steps of a fixed size would make the queue swing, and favour hosts whose logs swing together.
  // An engaged fair queue has taken this job over, and gives disks unlike windows.
  const bool is_relieved =
      queue_ != nullptr && steer_queue(now, quickest, is_jittery_ ? quickest : mean);
  const double slack = is_relieved ? 1 : 1 - in_seconds(quickest) / in_seconds(tolerable_wait());
  const auto scaled = [&](uint64_t bytes) {
    return static_cast<uint64_t>(static_cast<double>(bytes) * std::max(1 + slack / 4, 0.5)) +
           (slack > 0.5 ? kBlockBytes : kEvenStepBytes);
  };
  if (slack >= 0) {
    has_shrunk_ = false;
    bytes_ = std::min(scaled(bytes_), kMostBytes);
    return;
  }
  probe("appender.window_shrunk");
  bytes_ = scaled(used);
  if (std::exchange(has_shrunk_, true)) congested_until_ = now + kCongestionRemembered;
}

}  // namespace millpond::appender
