// The ready queue and the timers of one event loop. Everything here belongs to that loop's thread.
//
// A coroutine is only ever resumed from Scheduler::run, never from inside the call that wakes it,
// so code between two suspensions runs undisturbed.
#pragma once

#include <coroutine>
#include <optional>
#include <vector>

#include "runtime/base/units.h"
#include "runtime/io/wait_log.h"

namespace millpond {

class Scheduler;

// A place in a circular list, which it leaves when destroyed. A list is a Link of its own.
class Link {
 public:
  Link() = default;
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;
  ~Link() { unlink(); }

  bool alone() const { return next_ == this; }
  Link& front() const { return *next_; }
  void push_back(Link& link) {
    link.unlink();
    link.previous_ = previous_;
    link.next_ = this;
    previous_ = previous_->next_ = &link;
  }
  void unlink() {
    previous_->next_ = next_;
    next_->previous_ = previous_;
    previous_ = next_ = this;
  }

 private:
  Link* previous_ = this;
  Link* next_ = this;
};

// A suspended coroutine. It lives in that coroutine's frame, so destroying the frame withdraws it.
// Awaiting it gives true if it was woken, and false if its deadline passed.
class [[nodiscard]] Waiter : private Link {
 public:
  Waiter(Link* queue, Time deadline) : queue_(queue), deadline_(deadline) {}
  ~Waiter() {
    if (timer_ != kNoTimer) disarm();
  }

  static bool await_ready() { return false; }
  template <class P>
  void await_suspend(std::coroutine_handle<P> handle) {
    suspend(handle, *handle.promise().scheduler);
  }
  bool await_resume() const { return !expired_; }

 private:
  friend class Scheduler;
  friend class Condition;

  static constexpr uint32_t kNoTimer = UINT32_MAX;

  void suspend(std::coroutine_handle<> handle, Scheduler& scheduler);
  void wake();
  void disarm();

  Link* queue_;
  Time deadline_;
  bool expired_ = false;
  uint32_t timer_ = kNoTimer;  // its place in the scheduler's heap
  std::coroutine_handle<> handle_;
  Scheduler* scheduler_ = nullptr;
};

class Scheduler {
 public:
  virtual ~Scheduler() = default;

  virtual Time now() const = 0;
  WaitLog& waits() { return waits_; }

  Waiter sleep_until(Time deadline) { return {nullptr, deadline}; }
  Waiter sleep(Duration duration) { return sleep_until(now() + duration); }
  // Lets the coroutines that are ready run first. It does not poll for I/O: sleep(0ns) does.
  Waiter yield() { return {&ready_, kNever}; }

  // A hint that I/O will come before `time`, and that it is worth a core not to sleep meanwhile.
  void poll_until(Time time) { polls_until_ = time; }
  Time polls_until() const { return polls_until_; }

  // Whether this thread is so busy that it pays to hand work to others.
  virtual bool is_strained() { return false; }
  // Whether a fast path may be tried. Only the simulator says no, so that both paths are tested.
  virtual bool takes_shortcut() { return true; }

  // For the loop that drives this scheduler: fires due timers, then runs until nothing is ready.
  void run();
  bool has_ready() const { return !ready_.alone(); }
  Time next_deadline() const { return timers_.empty() ? kNever : timers_.front().deadline; }

 private:
  friend class Waiter;

  struct Timer {
    Time deadline;
    uint64_t number;  // timers with one deadline fire in the order that they were set
    Waiter* waiter;
  };

  // Puts `timer` into the heap, which has a hole at `at`.
  void place(Timer timer, size_t at);

  Link ready_;
  // A heap whose entries know their places, since nearly all are withdrawn before they fire.
  std::vector<Timer> timers_;
  uint64_t timers_set_ = 0;
  Time polls_until_;
  WaitLog waits_;
};

// Notes the time until it is destroyed as a wait, even one that is cancelled.
class [[nodiscard]] TimedWait {
 public:
  TimedWait(Scheduler& scheduler, Wait wait) : scheduler_(scheduler), wait_(wait) {
    wait_.began = scheduler.now();
  }
  TimedWait(const TimedWait&) = delete;
  ~TimedWait() {
    wait_.ended = scheduler_.now();
    scheduler_.waits().note(wait_);
  }

  Time began() const { return wait_.began; }

 private:
  Scheduler& scheduler_;
  Wait wait_;
};

// Lets coroutines wait for a change of state. Wait in a loop that tests the state.
class Condition {
 public:
  Waiter wait() { return {&waiters_, kNever}; }
  Waiter wait_until(Time deadline) { return {&waiters_, deadline}; }

  void notify_all() {
    while (!waiters_.alone()) static_cast<Waiter&>(waiters_.front()).wake();
  }
  bool has_waiters() const { return !waiters_.alone(); }

 private:
  Link waiters_;
};

}  // namespace millpond
