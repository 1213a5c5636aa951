// The cluster's health, as `millpond status` tells it.
#pragma once

#include <map>
#include <memory>

#include "manager/health/census.h"
#include "manager/health/forecast.h"
#include "manager/health/losses.h"
#include "manager/placement/failover.h"
#include "runtime/io/single_flight.h"

namespace millpond::manager {

class Status {
 public:
  Status(Context& context, WatchedStore& store, const Peers& peers, const Failover& failover)
      : context_(context),
        store_(store),
        peers_(peers),
        failover_(failover),
        census_(context),
        losses_(context),
        forecast_(context) {}

  // A crowd of requesters, as after an outage, shares a few reports, and takes turns to be sent
  // them.
  Task<pb::ClusterStatus> answer(pb::StatusRequest request);
  const Losses& losses() const { return losses_; }
  Forecast& forecast() { return forecast_; }

  std::function<void(pb::ClusterStatus&, size_t disks_with_first_key)> judge_keys;
  std::function<void(pb::ClusterStatus&)> complete;  // adds what other parts know, to each report

 private:
  using Shared = std::shared_ptr<const pb::ClusterStatus>;

  Task<Shared> compose(pb::StatusRequest request);
  // People stop a node on the word "ok", so it rests only on heartbeats that came after the
  // question. That takes a quarter of a second, or two seconds just after a failure.
  Task<pb::ClusterStatus> report(bool even_without_members);
  Task<pb::ClusterStatus> tried_report(bool even_without_members);
  // Waits only if a heartbeat is overdue.
  Task<pb::ClusterStatus> report_hosts();
  Task<> await_heartbeats(Time asked);
  void add_hosts(pb::ClusterStatus& status) const;
  void add_managers(pb::ClusterStatus& status) const;

  Context& context_;
  WatchedStore& store_;
  const Peers& peers_;
  const Failover& failover_;
  Census census_;
  Losses losses_;
  Forecast forecast_;
  std::map<std::pair<bool, bool>, SingleFlight<Shared>> reports_;  // by what is asked
  Time next_answer_ = Time::min();
};

}  // namespace millpond::manager
