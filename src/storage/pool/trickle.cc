#include "storage/pool/trickle.h"

#include <algorithm>
#include <cmath>

#include "runtime/base/probe.h"

namespace millpond::pool {
namespace {

constexpr uint64_t kLeastSlice = 8 * kKiB;
constexpr uint64_t kMostSlice = 4 * kMiB;
constexpr Duration kPrompt = 1ms;
// A ping that is this late is followed by a pause as long.
constexpr Duration kTolerable = 3ms;
constexpr Duration kLongestSlice = 15ms;
constexpr Duration kMostLateness = 20ms;
constexpr Duration kLongestPause = 500ms;

}  // namespace

void Trickle::start(std::function<bool()> may_yield) { may_yield_ = std::move(may_yield); }

void Trickle::stop() {
  may_yield_ = nullptr;
  stopped_.notify_all();
}

Task<uint64_t> Trickle::next_slice(NodeId node) {
  if (!is_on()) co_return UINT64_MAX;
  Way& way = ways_[node];
  // The ping of a reader comes between its slices, and so meets no queue of theirs.
  const bool was_long = way.given_at < env_.now() - kLongestSlice;
  const Duration found = std::clamp(co_await delays_.lateness(node), 0ns, kMostLateness);
  way.late += (found - way.late) / 2;
  const Duration late = way.late;
  if (late > kPrompt && is_on()) {
    probe("pool.trickle_paused");
    const Duration pause =
        from_seconds(in_seconds(late) * std::pow(in_seconds(late) / in_seconds(kTolerable), 2));
    co_await stopped_.wait_until(env_.now() + std::min(pause, kLongestPause));
  }
  moved_at_ = way.given_at = env_.now();
  way.slice = std::clamp(was_long || late > kPrompt ? way.slice / 2 : way.slice * 3 / 2,
                         kLeastSlice, kMostSlice);
  co_return way.slice;
}

}  // namespace millpond::pool
