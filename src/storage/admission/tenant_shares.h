// Divides a log that is short of room between tenants, by their weights, and likewise whatever its
// hosts' fair queues wait for. Belongs to the log's thread.
//
// A grant is the same for every disk, so by itself it gives most to the tenant with most busy
// disks. That tenant goes on with the plain share. Each other gets a *boost*: a factor for its busy
// disks' share, such that together they may write as much. The rate controller then lowers the
// share until all fits, so what a tenant leaves unused goes to the others.
#pragma once

#include <map>
#include <vector>

#include "protocol/log/log.pb.h"
#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::admission {

class TenantShares {
 public:
  // Notes the loads in a host's renewal, and gives it the boosts of the last update.
  void answer(Time now, const pb::RenewRequest& request, pb::RenewReply& reply);
  // Returns how many shares the boosts of credits add.
  double update(Time now);

 private:
  using Key = std::pair<uint32_t, pb::TenantLoad::Resource>;  // of a tenant

  struct Report {
    Time time;
    std::vector<pb::TenantLoad> loads;
  };

  std::map<SessionId, Report> reports_;
  std::map<Key, double> boosts_;
  Time plain_disks_until_ = Time::min();  // of no tenant, whose host reports nothing until asked
  bool has_rivals_ = false;               // its disks are not all one tenant's
};

}  // namespace millpond::admission
