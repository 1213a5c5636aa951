// Where guests' writes to a log have been waiting: for credits, for its drive, or on the way to it.
// Belongs to the log's thread.
#pragma once

#include <deque>

#include "runtime/base/units.h"

namespace millpond::logstore {

class Bottleneck {
 public:
  struct Reading {
    Time credits_short_at = Time::min();  // when a host last had a disk that waited for them
    Time links_short_at = Time::min();    // when most hosts last queued, and not for the drive
    Duration drive_wait{};                // the median of about a second
  };

  // How often the drive's queue should be timed while the log takes records.
  static constexpr Duration kSampleEvery = 25ms;

  void note_credit_wait(Time now) { reading_.credits_short_at = now; }
  // Around a wait for all that the log has taken to be durable.
  void begin_drive_wait(Time now) { waiting_since_ = now; }
  void end_drive_wait(Time now);
  // A host that is writing says how long its records usually queue, wherever that is.
  void note_host_queue(Time now, Duration queued);

  Reading reading() const { return reading_; }

 private:
  Reading reading_;
  std::deque<Duration> drive_waits_{0ns};
  Time waiting_since_ = kNever;
  Time poll_began_ = kNever;
  int link_votes_ = 0;  // in that poll, less those against
};

}  // namespace millpond::logstore
