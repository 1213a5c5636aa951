// What `status` says of the metadata's own safety.
#pragma once

#include "manager/membership/roster.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/meta/client.h"

namespace millpond::manager {

// `status` must list etcd's members already.
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records);
// Adds nothing if the store does not answer.
Task<> judge_backup(pb::ClusterStatus& status, meta::Client meta);

}  // namespace millpond::manager
