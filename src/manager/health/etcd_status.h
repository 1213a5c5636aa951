// What `status` says of etcd's members.
#pragma once

#include "manager/health/problems.h"
#include "manager/membership/peers.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

void judge_etcd_room(pb::ClusterStatus& status, const Peers& peers);
void judge_etcd(pb::ClusterStatus& status, const std::vector<meta::Store::Member>& members);
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records);

}  // namespace millpond::manager
