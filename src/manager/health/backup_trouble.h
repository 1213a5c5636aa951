// What `status` says of backups that are failing.
#pragma once

#include "protocol/admin/admin.pb.h"
#include "protocol/meta/client.h"

namespace millpond::manager {

Task<> judge_backup_jobs(pb::ClusterStatus& status, meta::Client meta);

}  // namespace millpond::manager
