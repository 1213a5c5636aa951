#include "manager/health/backup_trouble.h"

#include "manager/health/problems.h"
#include "protocol/admin/backups.h"
#include "runtime/base/wording.h"

namespace millpond::manager {

Task<> judge_backup_jobs(pb::ClusterStatus& status, meta::Client meta) {
  meta::Reader reader(meta);
  const auto trouble = co_await reader.get(meta::backup_trouble_key());
  if (!trouble || trouble->record.jobs() == 0) co_return;
  const pb::BackupJob& job = trouble->record.first();
  const auto disk = co_await reader.get(meta::disks() / job.disk());
  add(status, pb::Problem::WARNING,
      fmt::format("{} cannot be made", count_text(trouble->record.jobs(), "backup")),
      fmt::format("{}@{}: {}", disk ? disk->record.name() : job.removed_from(), job.snapshot(),
                  job.trouble()),
      "mend that, and they go on by themselves; `millpond backup jobs` lists them");
}

}  // namespace millpond::manager
