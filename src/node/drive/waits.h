// How long one kind of operation has been taking, those that have not ended included.
#pragma once

#include <deque>

#include "runtime/io/scheduler.h"

namespace millpond::drive {

class Waits {
 public:
  // Lasts as long as one operation.
  class Timing {
   public:
    explicit Timing(Waits& waits) : waits_(waits) { waits_.begin(); }
    Timing(const Timing&) = delete;
    Timing& operator=(const Timing&) = delete;
    ~Timing() { waits_.end(); }

   private:
    Waits& waits_;
  };

  explicit Waits(const Scheduler& clock) : clock_(clock), counted_(clock.now()) {}

  bool is_idle() const { return waiting_ == 0; }
  // For how long some have been waiting, and none has ended.
  Duration stuck_for() const { return is_idle() ? 0ns : clock_.now() - progress_; }

  // To be called once a second.
  void close_period();
  // The median of the last few periods' means, so that one hiccup does not show. Zero if unknown.
  Duration typical() const { return typical_; }

 private:
  struct Period {
    Time ended;
    Duration mean;
  };

  void begin();
  void end();
  void count_waiting();
  void estimate();

  const Scheduler& clock_;
  uint32_t waiting_ = 0;
  Time progress_;
  Time counted_;
  Duration waited_{};  // by all of them together, in this period
  uint32_t ended_ = 0;
  std::deque<Period> periods_;  // those in which anything waited, oldest first
  Duration typical_{};
  Duration established_{};  // when it last had enough periods
};

}  // namespace millpond::drive
