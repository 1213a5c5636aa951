// One direction of a simulated machine's link. All its connections share one queue, which is
// endless unless the link is shallow.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::sim {

class Link {
 public:
  // The true time by which `bytes` have passed, if they join the queue at `time`.
  Duration carry(Duration time, uint64_t bytes) {
    carried_ += bytes;
    if (bytes > most_packet_bytes) return time + 24h;
    if (speed == 0) return time;
    return busy_until_ = std::max(busy_until_, time) + Duration(bytes * (1s / 1ns) / speed);
  }
  uint64_t carried() const { return carried_; }

  uint64_t speed = 0;                     // in bytes a second, or zero for any
  uint64_t most_packet_bytes = SIZE_MAX;  // a larger one holds its connection up for good
  // Each connection has one packet in the queue at most, and the rest waits at its sender.
  bool is_shallow = false;

 private:
  Duration busy_until_{};
  uint64_t carried_ = 0;
};

}  // namespace millpond::sim
