#include "runtime/io/shared_semaphore.h"

namespace millpond {

void SharedSemaphore::Permit::shrink_to(uint64_t amount) {
  uint64_t& held = from_.get_deleter().amount;
  if (from_ && amount < held) from_->give_back(std::exchange(held, amount) - amount);
}

Task<SharedSemaphore::Permit> SharedSemaphore::acquire(Env& env, uint64_t amount) {
  Condition turn;
  const Remote<Condition> waker;
  const Remote<Condition>::Home home(waker, env, turn);
  const auto place = [&] {
    const std::lock_guard lock(mutex_);
    return queue_.insert(queue_.end(), waker);
  }();
  // Leaving the queue, with a permit or by cancellation, lets the next one look.
  const absl::Cleanup leave = [&] {
    const std::lock_guard lock(mutex_);
    queue_.erase(place);
    wake_first();
  };
  while (!try_take(place, amount)) co_await turn.wait();
  Permit permit;
  permit.from_ = {this, {amount}};
  co_return permit;
}

bool SharedSemaphore::try_take(Queue::iterator place, uint64_t amount) {
  const std::lock_guard lock(mutex_);
  if (place != queue_.begin() || (held_ != 0 && held_ + amount > capacity_)) return false;
  held_ += amount;
  return true;
}

void SharedSemaphore::give_back(uint64_t amount) {
  const std::lock_guard lock(mutex_);
  held_ -= amount;
  wake_first();
}

void SharedSemaphore::wake_first() const {
  if (!queue_.empty()) queue_.front().tell([](Condition& turn) { turn.notify_all(); });
}

}  // namespace millpond
