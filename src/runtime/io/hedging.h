// Work that nobody asked for: second copies of late requests, retries, and fetching ahead. It saves
// time while servers have some to spare, and costs time when they have none. For one thread.
#pragma once

#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"

namespace millpond {

// The one budget for all such work. Each answered request earns a tenth of an extra one, and less
// as answers come to wait in queues.
class Extras {
 public:
  explicit Extras(Env& env) : env_(env) {}

  bool has_credit() const { return credit_ >= 1; }
  // Requests that are late together have all counted on the same credit, so it can go into debt.
  void spend() { credit_ = std::max(credit_ - 1, -kMostCredit); }

  // The pause before a request is sent again: with no credit, it grows twice as fast.
  Waiter before_retry(Backoff& backoff);
  // How much of `most`, in any unit, may be fetched ahead now.
  uint64_t ahead(uint64_t most) const;

 private:
  friend class Hedging;
  static constexpr double kMostCredit = 64;

  void earn(Time now, Duration queued);

  Env& env_;
  double credit_ = kMostCredit;
  double calm_ = 1;  // towards zero as queues grow
  Time earned_at_ = Time::min();
};

// When requests of one kind count as late.
class Hedging {
 public:
  explicit Hedging(Extras& extras) : extras_(extras) {}

  // The time that the first source to answer a request took, from when that source was asked. So
  // one slow source does not raise the patience, and a busy cluster does.
  void note_answer(Time now, Duration took);
  void note_hedge() { extras_.spend(); }

  // About two in three answers are quicker than this.
  Duration usual() const { return usual_; }
  // How much of that is spent in queues.
  Duration queued() const { return std::max(usual_ - quickest_, 0ns); }
  bool has_credit() const { return extras_.has_credit(); }
  // Longer than nearly every answer of a sound source.
  Duration late() const;
  // How long to wait for one source before asking another too. It is longer while the budget is
  // spent, but has an end, since the source may be dead.
  Duration patience() const;

 private:
  Extras& extras_;
  Duration usual_ = 500us;
  Duration quickest_ = 1s;
  Time noted_at_;
};

// The calls for one request that any of several sources could answer. Destroying it cancels those
// that remain, so nothing more is done for a request that is answered or abandoned.
class HedgedCalls {
 public:
  HedgedCalls(Env& env, Hedging& hedging) : env_(env), hedging_(hedging), calls_(env) {}

  // `call` keeps its own result and throws nothing. It is a hedge if another is still running.
  void start(Task<> call);
  bool are_running() const { return running_ > 0; }

  // Both give true when a call has ended. The first gives false when it is time to ask another
  // source; `transfer` is what the answer's size adds to the usual time.
  Waiter wait_for_turn(Duration transfer = {}) {
    return wait_until(env_.now() + hedging_.patience() + transfer);
  }
  Waiter wait_until(Time deadline) { return ended_.wait_until(deadline); }

 private:
  Task<> run(Task<> call);

  Env& env_;
  Hedging& hedging_;
  int running_ = 0;
  Condition ended_;
  TaskGroup calls_;
};

}  // namespace millpond
