#include "runtime/io/scheduler.h"

#include <utility>

namespace millpond {

void Waiter::suspend(std::coroutine_handle<> handle, Scheduler& scheduler) {
  handle_ = handle;
  scheduler_ = &scheduler;
  if (queue_ != nullptr) queue_->push_back(*this);
  if (deadline_ == kNever) return;
  scheduler.timers_.emplace_back();
  scheduler.place({deadline_, ++scheduler.timers_set_, this}, scheduler.timers_.size() - 1);
}

void Waiter::wake() {
  if (timer_ != kNoTimer) disarm();
  scheduler_->ready_.push_back(*this);
}

void Waiter::disarm() {
  const size_t hole = std::exchange(timer_, kNoTimer);
  const Scheduler::Timer last = scheduler_->timers_.back();
  scheduler_->timers_.pop_back();
  if (last.waiter != this) scheduler_->place(last, hole);
}

void Scheduler::place(Timer timer, size_t at) {
  const auto before = [](const Timer& a, const Timer& b) {
    return std::pair(a.deadline, a.number) < std::pair(b.deadline, b.number);
  };
  const auto put = [&](const Timer& moved) {
    timers_[at] = moved;
    moved.waiter->timer_ = at;
  };
  for (; at > 0 && before(timer, timers_[(at - 1) / 2]); at = (at - 1) / 2) {
    put(timers_[(at - 1) / 2]);
  }
  for (size_t child = 2 * at + 1; child < timers_.size(); at = child, child = 2 * at + 1) {
    if (child + 1 < timers_.size() && before(timers_[child + 1], timers_[child])) ++child;
    if (!before(timers_[child], timer)) break;
    put(timers_[child]);
  }
  put(timer);
}

void Scheduler::run() {
  const Time time = now();
  while (next_deadline() <= time) {
    Waiter& waiter = *timers_.front().waiter;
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
