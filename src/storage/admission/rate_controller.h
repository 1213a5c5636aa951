// Decides how fast disks may write to one log. Belongs to the log's thread.
//
// Two loops. The outer one sets a target for the log's intake: the speed at which records have
// been released, corrected gently to hold the log at a set fill. The inner one moves the share of
// each disk until the intake meets that target, so whatever light disks leave goes to the others.
// A log that is nearly full cuts the share to nothing, so light disks have a rate of their own.
// It has no timer: it works when it is asked for a grant.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "runtime/base/ids.h"
#include "storage/admission/cost.h"
#include "storage/admission/lag.h"

namespace millpond::admission {

struct LogState {
  double fill = 0;            // of `room_bytes`, what cannot be written over; 1 is full
  uint64_t room_bytes = 0;    // in credits, as guests wrote them
  uint64_t live_credits = 0;  // of the records that it holds
  uint64_t weight = 0;        // of all the disks that may append
  uint64_t spare_weight = 0;  // of those whose hosts send nothing here
  Duration lag{};             // of its thread
  double queued_credits = 0;  // of the records that wait to be written
  double boosts = 0;          // how many shares they add: see TenantShares
};

class RateController {
 public:
  explicit RateController(Time now);

  void note_stored(DiskId disk, uint64_t credits);
  // A host has a disk that is waiting for credits, of this log if its grant `is_lowest`.
  void note_waiting(Time now, bool is_lowest) {
    waited_at_ = now;
    if (is_lowest) blamed_at_ = now;
  }
  // Whether update() has anything to do.
  bool is_due(Time now) const;
  void update(Time now, const LogState& log);
  Grant grant() const;
  bool wants_lag() const { return brake_.is_busy(); }
  // Whether a disk has come near its share lately. A grant lasts until the log has drained.
  bool holds_back() const {
    return grant_.share != 0 && 2 * busiest_ >= static_cast<double>(grant_.share);
  }

 private:
  struct Sample {
    Time time;
    double stored = 0;  // both since the start
    double released = 0;
  };

  double release_speed(const LogState& log);
  double steady_fill(const LogState& log, double elapsed);
  bool is_one_disks(const LogState& log) const;
  double coming_fill(const LogState& log, double elapsed);
  double steady_target(double wanted, double released, const LogState& log, double elapsed);
  double most_fraction(Time now, double usual_most, double elapsed) const;
  double busiest_disk_speed(Time now);
  Grant grant_of(double share, double light_rate) const;

  double stored_ = 0;
  std::deque<Sample> samples_;  // oldest first

  absl::flat_hash_map<DiskId, uint64_t> tally_;  // credits stored since tally_began_
  Time tally_began_;
  uint64_t most_in_tally_ = 0;
  double most_in_last_tally_ = 0;  // a second

  double busiest_ = 0;  // likewise

  Time waited_at_ = Time::min();
  Time blamed_at_ = Time::min();
  double strained_release_ = 0;  // its speed when the pool was last behind
  double best_release_ = 0;      // and its highest of late
  double usual_release_ = 0;     // and its average
  double kept_up_seconds_ = 0;
  double usual_intake_ = 0;
  double target_ = 0;     // of the intake
  double dead_part_ = 0;  // of the log: pinned, and not live
  double past_fill_ = 0;  // an average
  double error_ = 0;      // of the intake, as a part of the target
  double fraction_ = 0;   // the share, as a part of the target; zero while no grant is in force
  Grant grant_;

  LagBrake brake_;
  double records_ = 0;    // since the last update
  uint64_t writers_ = 0;  // in the last tally
  double most_saved_ = 0;
};

}  // namespace millpond::admission
