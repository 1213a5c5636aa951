#include "node/pool/repair_pace.h"

#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

constexpr uint64_t kBusyRequestsPerSecond = 200;
constexpr uint64_t kBusyBytesPerSecond = 48 * kMiB;
constexpr uint64_t kIdleBytesPerSecond = 512 * kMiB;

constexpr Duration kBetweenPings = 10ms;
// A longer pause ends a repair, and the next starts from the least speed.
constexpr Duration kLongestPause = 2s;
constexpr Duration kLateMargin = 500us;
// So it settles where one ping in ten is late.
constexpr double kFirstRise = 1.5;
constexpr double kRise = 1.03;
constexpr double kFall = 0.75;

}  // namespace

RepairPace::RepairPace(Env& env, pool::Delays::Ping ping)
    : env_(env),
      delays_(env, std::move(ping), kLateMargin),
      pacer_(env, 1ms),
      counting_since_(env.now()),
      adjusting_(env) {}

// Or a repair would begin by the average since the last one, and so at an idle drive's speed.
void RepairPace::count_guest_requests(uint64_t count) {
  guest_requests_ += count;
  judge_load();
}

void RepairPace::judge_load() {
  if (const Duration elapsed = env_.now() - counting_since_; elapsed >= 250ms) {
    is_busy_ = guest_requests_ > kBusyRequestsPerSecond * (elapsed / 1ms) / 1000;
    guest_requests_ = 0;
    counting_since_ += elapsed;
  }
}

uint64_t RepairPace::least_speed() {
  judge_load();
  return is_busy_ ? kBusyBytesPerSecond : kIdleBytesPerSecond;
}

Task<> RepairPace::pass(uint64_t bytes) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  co_await pacer_.pass(std::max(bytes, kMinTransferBytes), least_speed());
}

Task<> RepairPace::pass_copy(uint64_t bytes, std::span<const NodeId> nodes) {
  const Semaphore::Permit turn = co_await turn_.acquire();
  bytes = std::max(bytes, kMinTransferBytes);
  if (env_.now() > adjusted_ + kLongestPause) {
    speed_ = 0;
    has_been_late_ = false;
    adjusted_ = env_.now();
    copied_ = 0;
    involved_.clear();
  }
  copied_ += bytes;
  involved_.insert(nodes.begin(), nodes.end());
  if (adjusting_.empty() && env_.now() >= adjusted_ + kBetweenPings) {
    adjusting_.spawn(adjust({involved_.begin(), involved_.end()}));
    involved_.clear();
  }
  co_await pacer_.pass(bytes, std::max(static_cast<uint64_t>(speed_), least_speed()));
}

Task<> RepairPace::adjust(std::vector<NodeId> nodes) {
  // A queue that copying has made is still there a moment later. A busy machine's hiccup is not.
  const bool is_late = co_await delays_.is_any_late(nodes) && co_await delays_.is_any_late(nodes);
  const double seconds = in_seconds(std::max(env_.now() - adjusted_, kBetweenPings));
  const double reached = static_cast<double>(std::exchange(copied_, 0)) / seconds;
  adjusted_ = env_.now();
  has_been_late_ |= is_late;
  // A speed that was not reached has not been tried.
  speed_ = std::max(std::min(speed_, 2 * reached), static_cast<double>(least_speed()));
  if (is_late) {
    probe("poolstore.repair_slowed");
    speed_ *= kFall;
  } else {
    speed_ *= has_been_late_ ? kRise : kFirstRise;
  }
}

}  // namespace millpond::poolstore
