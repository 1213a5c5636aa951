// Starts each schedule's runs when they are due, and tells `status` how they fare.
#pragma once

#include "manager/commands/context.h"
#include "manager/commands/requesters.h"
#include "manager/schedules/lags.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

class Timetable {
 public:
  // It runs the schedules whose ids it `leads`.
  Timetable(Context& context, Requesters& requesters, std::function<bool(uint64_t)> leads);

  // From records that are some seconds old.
  void describe(pb::ClusterStatus& status) const;

 private:
  struct Progress {
    bool is_running = false;
    Time retry_at = Time::min();
    std::string trouble;
  };

  Task<> keep_looking();
  Task<> look();
  Task<> run(meta::Versioned<pb::Schedule> schedule, Progress& progress);

  Context& context_;
  Requesters& requesters_;
  const std::function<bool(uint64_t)> leads_;
  Schedules schedules_;
  std::map<uint64_t, Progress> progress_;  // by id
  Lags lags_;
  Semaphore runs_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
