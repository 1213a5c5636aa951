// Holds disks back when a log's thread has far more to do than it has CPU for. Both classes belong
// to that thread.
//
// Such a thread answers in the order of arrival, so every disk waits for
// every other's writes. The excess must wait in the hosts, where it is each disk's own.
#pragma once

#include "runtime/io/task_group.h"

namespace millpond::admission {

// How late the thread's timers fire.
class LagMeter {
 public:
  explicit LagMeter(Scheduler& scheduler);

  // The mean since the last call. It measures for some seconds more if `goes_on`.
  Duration take(bool goes_on);

 private:
  Task<> measure();

  Scheduler& scheduler_;
  Time wanted_until_ = Time::min();
  Duration sum_{};
  int64_t count_ = 0;
  Duration mean_{};
  TaskGroup task_;
};

class LagBrake {
 public:
  struct Load {
    Duration lag;
    double queued_credits = 0;
    double credits = 0;  // these two a second
    double records = 0;
    uint64_t writers = 0;        // disks that have written lately
    bool is_waited_for = false;  // some disk waits for credits
  };

  // Whether its lag is worth measuring.
  bool is_busy() const { return is_busy_; }
  void update(double elapsed_seconds, const Load& load);
  // Zero while it holds nobody back.
  double share() const { return share_; }

 private:
  // Sums over the present run of long lags or queues.
  struct Spell {
    double steps = 0;
    double lag_seconds = 0;  // both times each step
    double queued_credits = 0;
    double seconds = 0;
    double credits = 0;
  };

  bool is_busy_ = false;
  Spell spell_;
  double capacity_ = 0;  // credits a second, as it began
  double calm_seconds_ = 0;
  double share_ = 0;
};

}  // namespace millpond::admission
