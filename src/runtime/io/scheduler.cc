#include "runtime/io/scheduler.h"

namespace millpond {

void Waiter::suspend(std::coroutine_handle<> handle, Scheduler& scheduler) {
  handle_ = handle;
  scheduler_ = &scheduler;
  if (queue_ != nullptr) queue_->push_back(*this);
  if (deadline_ == kNever) return;
  timer_ = ++scheduler.timers_set_;
  scheduler.timers_.emplace(std::pair(deadline_, timer_), this);
}

void Waiter::wake() {
  disarm();
  scheduler_->ready_.push_back(*this);
}

void Waiter::disarm() {
  if (timer_ != 0) scheduler_->timers_.erase({deadline_, std::exchange(timer_, 0)});
}

void Scheduler::run() {
  const Time time = now();
  while (next_deadline() <= time) {
    Waiter& waiter = *timers_.begin()->second;
    waiter.expired_ = true;
    waiter.wake();
  }
  while (has_ready()) {
    auto& waiter = static_cast<Waiter&>(ready_.front());
    waiter.unlink();
    waiter.handle_.resume();
  }
}

}  // namespace millpond
