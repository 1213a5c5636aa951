// Trying again, more slowly each time.
#pragma once

#include <algorithm>
#include <utility>

#include "runtime/io/env.h"

namespace millpond {

// Pauses that double, from `least` to `most`.
class Backoff {
 public:
  constexpr Backoff(Duration least, Duration most) : least_(least), most_(most), pause_(least) {}

  // The next pause, without taking it.
  Duration pause() const { return pause_; }
  bool is_fresh() const { return pause_ == least_; }
  void reset() { pause_ = least_; }

  Duration next() { return std::exchange(pause_, std::min(2 * pause_, most_)); }
  // Sleeps for between half and all of the next pause, so that those who failed together do not
  // come back together.
  Waiter wait(Env& env) {
    const Duration half = next() / 2;
    return env.sleep(half + Duration(env.random() % (half.count() + 1)));
  }

 private:
  Duration least_;
  Duration most_;
  Duration pause_;
};

// Avoids a peer after it has failed or been late, for longer each time that this happens again.
class Penalty {
 public:
  constexpr Penalty(Duration least, Duration most) : backoff_(least, most), least_(least) {}

  bool is_avoided(Time now) const { return now < until_; }
  // Returns false if the peer is being avoided already.
  bool impose(Time now) {
    if (is_avoided(now)) return false;
    const Duration term = backoff_.next();
    until_ = now + term;
    probation_ends_ = until_ + std::max(term, 4 * least_);
    return true;
  }
  // The peer has done well. Its past is forgotten once it has been back for a while.
  void note_success(Time now) {
    if (now >= probation_ends_) backoff_.reset();
  }

 private:
  Backoff backoff_;
  Duration least_;
  Time until_ = Time::min();
  Time probation_ends_ = Time::min();
};

}  // namespace millpond
