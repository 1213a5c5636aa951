// Passing on one host's orders to another: see host/role/errands.h.
#pragma once

#include "manager/access/host_caller.h"
#include "manager/membership/roster.h"
#include "protocol/control/host.pb.h"
#include "runtime/rpc/network.h"

namespace millpond::access {

// The other host will take it for a manager's, so this refuses what that would refuse of `host`.
Task<> check_errand(HostCaller& host, const pb::Errand& errand);
Task<pb::ErrandAnswer> run_errand(rpc::Network& network, const manager::Roster& roster,
                                  pb::Errand errand);

}  // namespace millpond::access
