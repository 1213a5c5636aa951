// How much delay a fair queue puts up with, since holding back would not shorten it. Owned by the
// queue's thread.
//
// A loop cannot find that out alone: as one of many on a full link, it moves the delay as little as
// it moves other traffic's. So all loops of all hosts widen their windows together, at the start
// of a second of Unix time. A queue of their own making then grows, and no other delay does.
// A host whose clock is wrong finds no such queue, and holds little back.
#pragma once

#include <array>

#include "runtime/io/env.h"

namespace millpond::admission {

class Patience {
 public:
  explicit Patience(Env& env) : env_(env) {}

  // When its queue is engaged.
  void begin();
  // Call it many times a second, with when a request last waited in the queue.
  void update(Time waited_at, bool has_lost_speed);
  // From when a request was sent, as it is answered.
  void note_answer(Time sent);

  // What to multiply the window by just now.
  uint32_t widening() const;
  // Whether requests that have just taken `delay` may have met a test.
  bool is_disturbed(Duration delay) const;
  // Zero once the queue has proved to be the hosts' own.
  Duration delay() const;

 private:
  struct Answers {
    Duration sum{};
    int64_t count = 0;
  };

  void judge(bool has_held_back);

  Env& env_;
  int64_t second_ = 0;  // of Unix time
  Time second_began_ = kNever;
  bool has_test_ = false;  // in this second
  Time judged_at_;
  std::array<Answers, 2> answers_;  // since then, to requests of before the test and of the test
  bool is_proven_ = false;
  int tests_ = 0;
  uint32_t grown_ = 0;  // a bit for each test, the latest lowest
  int failures_ = 0;    // tests in a row that it held back for nothing
  Duration excused_{};
  int64_t excused_until_ = 0;  // both in Unix time
  int64_t doubted_until_ = 0;
};

}  // namespace millpond::admission
