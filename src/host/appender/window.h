// How many bytes each of a host's disks may have on their way to the logs. Owned by its thread.
//
// When the network or the logs cannot carry what guests ask, the excess must wait in the host. In
// the network it would hold up leases, heartbeats and reads, and the hosts and nodes would take
// each other for dead. So the window shrinks while even the quickest answers have queued. A disk
// may always have one record out, and so one that asks for little does not wait here.
#pragma once

#include "runtime/base/units.h"

namespace millpond::appender {

class Window {
 public:
  static constexpr uint64_t kMostBytes = 8 * kMiB;

  uint64_t bytes() const { return bytes_; }
  // Whether it has had to shrink twice running in the last few seconds.
  bool is_congested() const { return is_congested_; }
  // Call it a few times a second.
  void note_time(Time now) { is_congested_ = now < congested_until_; }

  // The first copy of a record, from a disk that had `pending_bytes` unacknowledged.
  void note_answer(Time now, Duration took, uint64_t pending_bytes);

 private:
  uint64_t bytes_ = kMostBytes;
  Duration unqueued_ = 1h;  // what an answer takes with no queue
  bool is_congested_ = false;
  Time congested_until_ = Time::min();

  bool has_shrunk_ = false;  // in the last round
  Time round_began_;
  Duration quickest_ = Duration::max();  // both in this round
  uint64_t most_pending_ = 0;
};

}  // namespace millpond::appender
