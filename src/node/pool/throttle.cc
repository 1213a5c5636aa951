#include "node/pool/throttle.h"

namespace millpond::poolstore {
namespace {

// About what a host's desktops write as they boot.
constexpr double kBusyLogBytesPerSecond = 4 * kMiB;
constexpr double kLeastBytesPerSecond = 64 * kMiB;
constexpr double kBacklogSeconds = 0.3;

}  // namespace

Throttle::Throttle(Env& env, Pace pace)
    : env_(env),
      pace_(std::move(pace)),
      log_flow_(env.now()),
      pool_flow_(env.now()),
      limiter_(env, 20ms),
      smoother_(env, 1ms) {}

uint64_t Throttle::even_speed() {
  const Time now = env_.now();
  const double log = log_flow_.sample(now, pace_.small_records.total());
  const double pool = pool_flow_.sample(now, expected_);
  if (log < kBusyLogBytesPerSecond) return 0;
  // Settling is even already, and must be able to make up for a delay.
  const double settling = 1.5 * static_cast<double>(settling_);
  // The log's speed is known before the first destage, and the pool's is right after a while.
  return static_cast<uint64_t>(std::max({log, pool, settling, kLeastBytesPerSecond}) +
                               static_cast<double>(expected_ - passed_) / kBacklogSeconds);
}

Duration Throttle::sync_interval(bool is_awaited) {
  if (log_is_busy()) return is_awaited ? 5ms : 25ms;
  return is_awaited ? 0ms : 5ms;
}

Task<Duration> Throttle::pass(uint64_t bytes) {
  const Time began = env_.now();
  co_await limiter_.pass(bytes, pace_.limit);
  const Duration limited = env_.now() - began;
  co_await smoother_.pass(bytes, even_speed());
  passed_ += bytes;
  co_return limited;
}

}  // namespace millpond::poolstore
