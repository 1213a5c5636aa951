// How many blocks a host asks the nodes for at once while no guest is waiting for them. For the
// host's thread.
//
// All hosts hear of a boot set at about the same time, so each begins with a few blocks, and takes
// more only while answers are prompt. That is judged by what a short read takes on this network,
// and by no fixed time: a delay that is there anyway does not hold the host back.
#pragma once

#include "runtime/base/units.h"

namespace millpond::cache {

class Stride {
 public:
  static constexpr uint64_t kLeast = 2;
  static constexpr uint64_t kMost = 256;

  uint64_t blocks(Time now) const;
  // `usual` is what guests' short reads take, or zero. Gives the pause before the next fetch.
  Duration note_fetch(Time now, uint64_t fetched, Duration took, Duration usual);

 private:
  uint64_t blocks_ = kLeast;
  Time noted_at_ = Time::min();
  Duration quickest_ = 1s;
};

}  // namespace millpond::cache
