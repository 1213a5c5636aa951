// Whether one peer is worth asking first, for requests of one kind.
#pragma once

#include "runtime/io/backoff.h"

namespace millpond {

// A peer is avoided for a while after it has failed, and once its answers have often been far
// slower than another's for a second: most of them, or many more than of that other's, since a slow
// drive hides behind a cache. The first slow answer after that has it avoided again.
class Standing {
 public:
  Standing(Duration least_penalty, Duration most_penalty) : penalty_(least_penalty, most_penalty) {}

  bool is_avoided(Time now) const { return penalty_.is_avoided(now); }
  double slow_share() const { return slow_share_; }

  // Both return whether the peer has begun to be avoided.
  bool failed(Time now) { return penalty_.impose(now); }
  // `rival` is what another peer took, or usually takes.
  bool answered(Time now, Duration took, Duration rival, double rival_slow_share = 1) {
    const bool is_slow = took > rival * 5 / 2 + 300us;
    slow_share_ += ((is_slow ? 1 : 0) - slow_share_) / 32;
    const bool is_often = slow_share_ > std::clamp(8 * rival_slow_share, 0.1, 0.5);
    slow_since_ = is_often ? std::min(slow_since_, now) : kNever;
    // One stall makes many answers slow together.
    if (is_slow && slow_since_ <= now - 1s) return penalty_.impose(now);
    succeeded(now);
    return false;
  }
  void succeeded(Time now) { penalty_.note_success(now); }

 private:
  Penalty penalty_;
  double slow_share_ = 0;
  Time slow_since_ = kNever;
};

}  // namespace millpond
