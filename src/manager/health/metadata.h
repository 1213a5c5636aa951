// What `status` says of the metadata's own safety.
#pragma once

#include "manager/membership/roster.h"
#include "protocol/admin/admin.pb.h"

namespace millpond::manager {

// `status` must list etcd's members already.
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records);

}  // namespace millpond::manager
