// The commands that have backups made. Call them as those of methods.h.
#pragma once

#include "protocol/admin/backup_commands.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Takes a snapshot of each disk, gives each snapshot a job, and returns. Managers carry the jobs
// on by themselves. Each outcome is named DISK@SNAPSHOT.
inline constexpr rpc::Method<pb::BackupRequest, pb::Outcomes> kCreateBackups{0x0b60};
// Ends the jobs of those snapshots, and all of those disks. There is an outcome for each.
inline constexpr rpc::Method<pb::BackupRequest, pb::Outcomes> kCancelBackups{0x0b61};
inline constexpr rpc::Method<pb::BackupJobQuery, pb::BackupProgressList> kBackupProgress{0x0b62};

}  // namespace millpond::admin
