#include "node/log/bottleneck.h"

#include <utility>

#include "runtime/base/median.h"

namespace millpond::logstore {
namespace {

constexpr size_t kDriveWaitsKept = 40;
constexpr Duration kLeastLinkQueue = 10ms;
constexpr Duration kFullRemembered = 5s;
constexpr Duration kPollLasts = 500ms;

}  // namespace

void Bottleneck::end_drive_wait(Time now) {
  drive_waits_.push_back(now - std::exchange(waiting_since_, kNever));
  if (drive_waits_.size() > kDriveWaitsKept) drive_waits_.pop_front();
  reading_.drive_wait = median(std::vector(drive_waits_.begin(), drive_waits_.end()));
}

void Bottleneck::note_host_queue(Time now, Duration queued) {
  const Duration for_drive =
      std::max(std::ranges::max(drive_waits_), now - std::min(now, waiting_since_));
  // A full log refuses records, and to their host that looks like a queue.
  const bool was_full = now < reading_.credits_short_at + kFullRemembered;
  link_votes_ += !was_full && queued > std::max(kLeastLinkQueue, 2 * for_drive) ? 1 : -1;
  poll_began_ = std::min(poll_began_, now);
  if (now < poll_began_ + kPollLasts) return;
  if (std::exchange(link_votes_, 0) > 0) reading_.links_short_at = now;
  poll_began_ = kNever;
}

}  // namespace millpond::logstore
