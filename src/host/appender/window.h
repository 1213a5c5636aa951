// How many bytes each of a host's disks may have on their way to the logs. Owned by its thread.
//
// When the network or the logs cannot carry what guests ask, the excess must wait in the host. In
// the network it would hold up leases, heartbeats and reads, and the hosts and nodes would take
// each other for dead. So the window shrinks while even the quickest answers have queued. A disk
// may always have one record out, and so one that asks for little does not wait here.
//
// That leaves a queue, in which all disks wait alike. Where there are tenants, the window therefore
// engages a fair queue, and steers that to keep it shorter.
#pragma once

#include "runtime/base/units.h"

namespace millpond::admission {
class FairQueue;
}

namespace millpond::appender {

class Window {
 public:
  static constexpr uint64_t kMostBytes = 8 * kMiB;
  static constexpr Duration kCrowdedFrom = 10ms;

  explicit Window(admission::FairQueue* queue = nullptr) : queue_(queue) {}

  uint64_t bytes() const { return bytes_; }
  // A disk whose oldest record has waited this long sends no more. That stops a rush some rounds
  // before the window could.
  Duration longest_wait() const;
  // Whether most first copies have queued in the last few seconds. Neither one slow node nor
  // jitter can cause this.
  bool is_crowded() const { return crowded_since_ != kNever; }
  Time crowded_since() const { return crowded_since_; }
  // Whether the window has had to shrink twice running, too.
  bool is_congested() const { return is_congested_; }
  // Whether logs often stall, while one at least has room. A late record is then no sign of a
  // queue, and the spare is likely to be quicker.
  bool is_jittery() const { return is_jittery_; }
  // Call it a few times a second, with what a first copy usually waits.
  void note_time(Time now, Duration queued, bool is_jittery);
  Duration queued() const { return queued_; }

  // The last copy that a record needed, from a disk that had `pending_bytes` unacknowledged.
  void note_answer(Time now, Duration took, uint64_t pending_bytes);
  void note_tenants(Time now);
  // A full log has refused a record. It keeps room for each disk's first unacknowledged one, while
  // later ones that it takes cannot be released before that one, and fill it further.
  void note_refusal(uint64_t pending_bytes);

 private:
  Duration tolerable_wait() const;
  // False unless the queue is what holds the host back.
  bool steer_queue(Time now, Duration quickest, Duration mean);

  admission::FairQueue* const queue_;
  uint64_t bytes_ = kMostBytes;
  Duration unqueued_ = 1h;  // what an answer takes with no queue
  Duration queued_{};
  bool is_jittery_ = false;
  bool is_congested_ = false;
  Time congested_until_ = Time::min();
  Time crowded_since_ = kNever;
  Time crowded_until_ = Time::min();

  Time tenants_until_ = Time::min();

  bool has_shrunk_ = false;  // in the last round
  Time round_began_;
  Duration quickest_ = Duration::max();  // all four in this round
  Duration sum_{};
  int64_t answers_ = 0;
  uint64_t most_pending_ = 0;
};

}  // namespace millpond::appender
