// Slows a disk whose own destage falls behind. Owned by the host's thread.
//
// A disk's undestaged tail is capped, and a few fast disks reach their caps long before any log is
// under pressure. At the cap they would stop for a whole batch at a time, so from well below it
// they are held to about the speed of their batches.
#pragma once

#include "runtime/base/ids.h"
#include "storage/admission/limiter.h"

namespace millpond::admission {

class Pacer {
 public:
  explicit Pacer(Env& env) : env_(env), limiter_(env) {}

  // After each batch. `tail_fill` is what remains, as a part of the cap.
  void note_destaged(Seq destaged, double tail_fill);
  void lift() { limiter_.set_limits(0, 0); }

  bool is_free() const { return limiter_.is_free(); }
  Task<> pass(uint64_t records) { return limiter_.pass(Limiter::kWrite, records, 0); }

 private:
  Env& env_;
  Limiter limiter_;
  Seq destaged_ = 0;
  Time behind_since_ = kNever;  // the last batch, if it left more than a batch to do
  double records_ = 0;          // both over the last few such batches
  double seconds_ = 0;
};

}  // namespace millpond::admission
