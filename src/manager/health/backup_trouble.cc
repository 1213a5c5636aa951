#include "manager/health/backup_trouble.h"

#include "manager/health/problems.h"
#include "protocol/admin/backups.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

void judge_verification(pb::ClusterStatus& status, const pb::Verification& state) {
  uint64_t damaged = 0;
  for (const auto& each : state.damage()) damaged += each.points();
  status.mutable_verification()->set_finished(state.finished());
  status.mutable_verification()->set_points(state.points());
  status.mutable_verification()->set_damaged_points(damaged);
  if (damaged != 0) {
    add(status, "backup-damaged", pb::Problem::WARNING,
        fmt::format("{} cannot be restored", count_text(damaged, "restore point")), state.fault(),
        "back the disks up again, and remove the points that `millpond backup verify` still "
        "names. They are read again every hour");
  }
  if (state.trouble().empty()) return;
  add(status, "backup-failing", pb::Problem::WARNING, "restore points cannot be verified",
      state.trouble(), "mend that; it is tried again by itself");
}

}  // namespace

Task<> judge_backup_jobs(pb::ClusterStatus& status, meta::Client meta) {
  meta::Reader reader(meta);
  if (const auto state = co_await reader.get(meta::verification_key())) {
    judge_verification(status, state->record);
  }
  const auto trouble = co_await reader.get(meta::backup_trouble_key());
  if (!trouble || trouble->record.jobs() == 0) co_return;
  const pb::BackupJob& job = trouble->record.first();
  const auto disk = co_await reader.get(meta::disks() / job.disk());
  add(status, "backup-failing", pb::Problem::WARNING,
      fmt::format("{} cannot be made", count_text(trouble->record.jobs(), "backup")),
      fmt::format("{}@{}: {}", disk ? disk->record.name() : job.removed_from(), job.snapshot(),
                  job.trouble()),
      "mend that, and they go on by themselves; `millpond backup jobs` lists them");
}

}  // namespace millpond::manager
