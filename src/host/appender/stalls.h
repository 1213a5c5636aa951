// Tells a log that stalls from one that is short of room, by the answers on one connection.
//
// Both make answers late. But what a stall has held up arrives all at once, and leaves nothing
// waiting, so more could have been carried. A queue on a full link drains slowly if at all.
#pragma once

#include <algorithm>

#include "runtime/io/scheduler.h"

namespace millpond::appender {

class Stalls {
 public:
  // Answers must come in the order of their requests.
  void note_answer(Time sent, Time now) {
    quickest_ = std::min(quickest_, now - sent);
    late_since_ = now - sent < quickest_ + kQueuedFrom ? kNever : std::min(late_since_, now);
    if (late_since_ < now - kStandingAfter) queued_until_ = now + kQueueRemembered;
    if (sent < sent_ + kShortestStall) return;
    const bool caught_up = now - answered_ < (sent - sent_) / 3;
    share_ += ((caught_up ? 1 : 0) - share_) / kStretchesRemembered;
    sent_ = sent;
    answered_ = now;
  }

  bool are_common(Time now) const { return share_ > kCommonShare && now < answered_ + kForgotten; }
  // False for a while after answers have kept coming, and none was prompt.
  bool has_room(Time now) const { return now >= queued_until_; }

 private:
  static constexpr Duration kShortestStall = 3ms;
  static constexpr double kStretchesRemembered = 256;
  static constexpr double kCommonShare = 0.15;
  static constexpr Duration kForgotten = 2s;
  static constexpr Duration kQueuedFrom = 10ms;
  static constexpr Duration kStandingAfter = 500ms;
  static constexpr Duration kQueueRemembered = 30s;

  Time sent_{};  // these two of the request that ended the last stretch
  Time answered_{};
  double share_ = 0;  // of the stretches, that were made up for at once
  Duration quickest_ = 1h;
  Time late_since_ = kNever;
  Time queued_until_ = Time::min();
};

}  // namespace millpond::appender
