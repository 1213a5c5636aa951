// What a manager reads to begin a backup job, and commits to end it.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/backups.h"
#include "tools/offsite/backup_order.h"

namespace millpond::offsite {

struct JobPlan {
  pb::BackupOrder order;                   // with no secrets yet
  std::optional<pb::BackupJob> image_job;  // that would make the base which `can_be_made`
};

// Nothing if the snapshot has been removed.
Task<std::optional<JobPlan>> plan_job(manager::Context& context, pb::BackupJob job);

// Each does nothing if there is such a job already, or else if there is none any more.
Task<> add_job(manager::Context& context, pb::BackupJob job);
Task<> change_job(manager::Context& context, LayerId layer,
                  std::function<void(pb::BackupJob&)> change);
Task<> drop_job(manager::Context& context, LayerId layer);

// Once the point is whole.
Task<> finish_job(manager::Context& context, pb::BackupJob job, pb::BackupOrder order,
                  pb::BackupReport report);

}  // namespace millpond::offsite
