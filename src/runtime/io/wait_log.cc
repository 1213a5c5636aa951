#include "runtime/io/wait_log.h"

#include <algorithm>

namespace millpond {
namespace {

constexpr size_t kMostWaits = 4096;

// Whether whoever arrives waits for all that is ahead, and not beside it.
bool is_served_in_order(Queue queue) {
  return queue == Queue::kThread || queue == Queue::kWaking || queue == Queue::kDriveWrite;
}

}  // namespace

void WaitLog::keep(const Wait& wait) {
  // Like waits that end together are kept as one, so that a busy thread remembers for seconds.
  constexpr uint64_t kLookBack = 4;
  for (uint64_t back = 1; back <= std::min(kept_, kLookBack); ++back) {
    Wait& earlier = ring_[(kept_ - back) % kMostWaits];
    if (wait.ended - earlier.ended > kLong / 2) break;
    if (earlier.queue == wait.queue && earlier.disk == wait.disk && earlier.peer == wait.peer &&
        earlier.method == wait.method) {
      earlier.began = std::min(earlier.began, wait.began);
      return;
    }
  }
  if (ring_.size() < kMostWaits) ring_.emplace_back();
  ring_[kept_++ % kMostWaits] = wait;
}

std::vector<Wait> WaitLog::during(Time from, Time to) const {
  std::vector<Wait> found;
  for (uint64_t back = 1; back <= ring_.size(); ++back) {
    const Wait& wait = ring_[(kept_ - back) % kMostWaits];
    if (wait.ended <= from) break;
    if (wait.began < to) found.push_back(wait);
  }
  return found;
}

Duration time_in(Queue queue, const std::vector<Wait>& waits, Time from, Time to) {
  Duration total{};
  for (const Wait& wait : waits) {
    if (wait.queue != queue) continue;
    const Time began = std::max(wait.began, from);
    const Duration overlap = std::max(std::min(wait.ended, to) - began, 0ns);
    if (is_served_in_order(queue)) {
      total += overlap;
      to = std::min(to, began);
    } else {
      total = std::max(total, overlap);
    }
  }
  return total;
}

}  // namespace millpond
