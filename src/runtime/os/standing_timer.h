// The one kernel timer of a loop that runs on io_uring.
//
// A wait with a near timeout sets the processor's timer and then resets it, and in a virtual
// machine each is an exit to the hypervisor. Nearly all such waits end early, for a deadline that
// then moves on. So this timer stays set across waits, and is moved only when it would ring late,
// or is about to ring for nothing.
#pragma once

#include "runtime/os/ring.h"

namespace millpond::os {

// It must outlive its ring.
class StandingTimer final : private Ring::Operation {
 public:
  // Makes sure that a completion comes by `deadline`. Call it before each wait.
  void ring_by(Ring& ring, Time deadline, Time now);

 private:
  void complete(int /*result*/, uint32_t /*flags*/) override { rings_at_ = kNever; }

  Time rings_at_ = kNever;
  Time last_call_;
  Duration usual_gap_{};  // between calls
  __kernel_timespec delay_{};
};

}  // namespace millpond::os
