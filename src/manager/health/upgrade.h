// What `status` says of an upgrade that is not complete.
#pragma once

#include "manager/membership/peers.h"
#include "manager/membership/roster.h"
#include "protocol/admin/admin.pb.h"

namespace millpond::manager {

// `status` has the cluster's level.
void judge_upgrade(pb::ClusterStatus& status, const Roster::Records& records, const Peers& peers);

}  // namespace millpond::manager
