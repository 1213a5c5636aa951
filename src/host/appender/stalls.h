// Tells a log that stalls from one that is short of room, by the answers on one connection.
//
// Both make answers late. But what a stall has held up arrives all at once, and leaves nothing
// waiting, so more could have been carried. A queue on a full link drains slowly if at all.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::appender {

class Stalls {
 public:
  // Whether a share of the time is enough to be worth asking every log at once.
  static bool are_common(double share) { return share > 0.15; }

  // Answers must come in the order of their requests.
  void note_answer(Time sent, Time now) {
    quickest_ = std::min(quickest_, now - sent);
    if (now - sent < quickest_ + kQueuedFrom) drained_at_ = now;
    if (sent < sent_ + kShortestStall) return;
    const bool caught_up = now - answered_ < (sent - sent_) / 3;
    share_ += ((caught_up ? 1 : 0) - share_) / kStretchesRemembered;
    sent_ = sent;
    answered_ = now;
  }

  // Of the time in which it was in use.
  double share() const { return share_; }
  // Whether no request has lately found the way clear.
  bool has_standing_queue(Time now) const { return now > drained_at_ + kStandingAfter; }

 private:
  static constexpr Duration kShortestStall = 3ms;
  static constexpr double kStretchesRemembered = 256;
  static constexpr Duration kQueuedFrom = 10ms;
  static constexpr Duration kStandingAfter = 500ms;

  Time sent_{};  // these two of the request that ended the last stretch
  Time answered_{};
  double share_ = 0;
  Duration quickest_ = 1h;
  Time drained_at_{};
};

}  // namespace millpond::appender
