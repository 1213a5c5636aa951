// Keeps the stored assignment of logs up to date. One manager at a time does so, by
// compare-and-swap, and all of them give hosts what is stored.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/membership/overview.h"
#include "manager/placement/log_assignment.h"
#include "manager/placement/peaks.h"

namespace millpond::manager {

class LogPlacement {
 public:
  LogPlacement(meta::Client meta, Roster& roster, const Liveness& liveness, Overview& overview,
               std::function<bool()> leads);

  // The first choices of each host that has disks.
  std::set<std::set<NodeId>> first_choices() const;

 private:
  struct Meter {
    int64_t clock_ns = 0;  // the host's
    uint64_t logged_bytes = 0;
    double bytes_per_second = 0;
  };

  Task<> run();
  Task<> amend(bool is_round);
  const pb::HostReport* report_of(const std::string& host) const;
  void read_meters();
  std::vector<LogAssignment::Log> logs() const;
  uint64_t circumstances() const;
  pb::Assignment with_present_hosts() const;
  std::vector<Traffic> traffic_of(const pb::Assignment& assignment) const;
  void mend(pb::Assignment& assignment, std::span<const Traffic> traffic) const;
  void relieve(pb::Assignment& assignment, std::span<const Traffic> traffic);
  LogAssignment table_of(const pb::Assignment& assignment, std::span<const double> weights) const;

  meta::Client meta_;
  Roster& roster_;
  const Liveness& liveness_;
  Overview& overview_;
  std::function<bool()> leads_;
  std::map<SessionId, Meter> meters_;
  std::map<std::string, Time> moved_;  // the hosts that have lately relieved a log
  bool was_uneven_ = false;            // in the last round
  TaskGroup tasks_;
};

}  // namespace millpond::manager
