#include "host/appender/window.h"

#include <algorithm>
#include <utility>

#include "runtime/base/probe.h"

namespace millpond::appender {
namespace {

// Far less than a lease. A lower bound would starve busy disks of a host whose link merely has a
// bad spell: see journal/congestion.md.
constexpr Duration kTolerableQueue = 100ms;
constexpr Duration kShortestRound = 50ms;
constexpr Duration kCongestionRemembered = 5s;
// If the way to the logs has become longer, that is believed at 1 ms in 10 s.
constexpr int64_t kUnqueuedRisesSlowerBy = 10'000;

}  // namespace

Duration Window::longest_wait() const { return unqueued_ + kTolerableQueue; }

void Window::note_time(Time now, Duration queued) {
  queued_ = queued;
  if (queued > kCrowdedFrom) crowded_until_ = now + kCongestionRemembered;
  crowded_since_ = now < crowded_until_ ? std::min(crowded_since_, now) : kNever;
  is_congested_ = is_crowded() && now < congested_until_;
}

void Window::note_refusal(uint64_t pending_bytes) {
  bytes_ = std::clamp<uint64_t>(pending_bytes / 2, 1, bytes_);
}

void Window::note_answer(Time now, Duration took, uint64_t pending_bytes) {
  quickest_ = std::min(quickest_, took);
  most_pending_ = std::max(most_pending_, pending_bytes);
  // A change shows only in the answers to records that were sent after it.
  if (now - round_began_ < std::max(kShortestRound, quickest_)) return;
  const Duration round = now - std::exchange(round_began_, now);
  const Duration quickest = std::exchange(quickest_, Duration::max());
  const uint64_t used = std::min(bytes_, std::exchange(most_pending_, 0));
  unqueued_ = std::min(quickest, unqueued_ + round / kUnqueuedRisesSlowerBy);
  if (quickest - unqueued_ <= kTolerableQueue) {
    has_shrunk_ = false;
    bytes_ = std::min(bytes_ + bytes_ / 4 + kBlockBytes, kMostBytes);
    return;
  }
  probe("appender.window_shrunk");
  const bool is_far_over = quickest - unqueued_ > 2 * kTolerableQueue;
  bytes_ = std::max<uint64_t>(is_far_over ? used / 2 : used * 3 / 4, 1);
  if (std::exchange(has_shrunk_, true)) congested_until_ = now + kCongestionRemembered;
}

}  // namespace millpond::appender
