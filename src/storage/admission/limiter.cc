#include "storage/admission/limiter.h"

#include <algorithm>

namespace millpond::admission {
namespace {

constexpr double kBurstSeconds = 0.1;
constexpr Duration kShortestDelay = 1ms;

}  // namespace

void Limiter::Bucket::refill(double seconds) {
  balance = speed == 0 ? 0 : std::min(balance + speed * seconds, speed * kBurstSeconds);
}

void Limiter::refill() {
  const Time now = env_.now();
  const std::chrono::duration<double> elapsed = now - std::exchange(refilled_, now);
  operations_.refill(elapsed.count());
  bytes_.refill(elapsed.count());
}

void Limiter::set_limits(uint64_t operations_per_second, uint64_t bytes_per_second) {
  refill();
  operations_.speed = static_cast<double>(operations_per_second);
  bytes_.speed = static_cast<double>(bytes_per_second);
  changed_.notify_all();
}

bool Limiter::owes() {
  refill();
  return operations_.balance < 0 || bytes_.balance < 0;
}

Task<> Limiter::pass(Direction direction, uint64_t operations, uint64_t bytes) {
  const Semaphore::Permit first_in_queue = co_await queues_[direction].acquire();
  const Semaphore::Permit turn = co_await turn_.acquire();
  while (owes()) {
    const std::chrono::duration<double> wait(
        std::max(operations_.seconds_owed(), bytes_.seconds_owed()));
    co_await changed_.wait_until(env_.now() +
                                 std::max(std::chrono::ceil<Duration>(wait), kShortestDelay));
  }
  if (operations_.speed != 0) operations_.balance -= static_cast<double>(operations);
  if (bytes_.speed != 0) bytes_.balance -= static_cast<double>(bytes);
}

}  // namespace millpond::admission
