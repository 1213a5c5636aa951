// Backups to the bucket, through the API.
#pragma once

#include "protocol/admin/backup_commands.h"
#include "tools/api/call.h"

namespace millpond::api {

void add_backup_routes(Routes& routes);
void add_restore_routes(Routes& routes);
Json backup_job_json(const pb::BackupProgress& job);

}  // namespace millpond::api
