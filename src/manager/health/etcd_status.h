// What `status` says of etcd's members.
#pragma once

#include "manager/health/problems.h"
#include "manager/membership/peers.h"
#include "protocol/meta/store.h"

namespace millpond::manager {

void judge_etcd_room(pb::ClusterStatus& status, const Peers& peers);
void judge_etcd(pb::ClusterStatus& status, const std::vector<meta::Store::Member>& members,
                std::span<const pb::Node> nodes);

}  // namespace millpond::manager
