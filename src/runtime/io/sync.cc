#include "runtime/io/sync.h"

namespace millpond {

// A place in the queue. Leaving it, with a permit or by cancellation, lets the next one look.
struct Semaphore::Request : Link {
  explicit Request(Semaphore& from) : semaphore(from) { from.queue_.push_back(*this); }
  ~Request() {
    unlink();
    semaphore.wake_first();
  }

  Semaphore& semaphore;
  Condition turn;
};

Task<Semaphore::Permit> Semaphore::acquire(uint64_t amount) {
  if (!queue_.alone() || !fits(amount)) {
    Request request(*this);
    while (&queue_.front() != &request || !fits(amount)) co_await request.turn.wait();
  }
  held_ += amount;
  co_return Permit(this, amount);
}

void Semaphore::give_back(uint64_t amount) {
  held_ -= amount;
  wake_first();
}

void Semaphore::wake_first() {
  if (!queue_.alone()) static_cast<Request&>(queue_.front()).turn.notify_all();
}

Task<> holding(Semaphore::Permit /*permit*/, Task<> task, Result<>& outcome) {
  Result<> result = co_await attempt(std::move(task));
  if (outcome) outcome = std::move(result);
}

}  // namespace millpond
