// The commands that add, cancel and watch backup jobs. tools/offsite runs the jobs.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/backup_commands.h"

namespace millpond::manager {

Task<pb::Outcomes> create_backups(Context& context, pb::BackupRequest request);
Task<pb::Outcomes> cancel_backups(Context& context, pb::BackupRequest request);
Task<pb::BackupProgressList> backup_progress(Context& context, pb::BackupJobQuery query);

}  // namespace millpond::manager
