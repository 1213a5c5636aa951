#include "manager/schedules/lags.h"

#include <algorithm>

#include "manager/health/problems.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr size_t kMostLagsListed = 1000;
// A backup is given one period to finish, within these bounds.
constexpr int64_t kLeastGraceSeconds = 600;
constexpr int64_t kMostGraceSeconds = int64_t{6} * 3600;

int64_t allowed_lag(const pb::ScheduleSettings& schedule) {
  const int64_t period = meta::period_seconds(schedule);
  return period + std::clamp(period, kLeastGraceSeconds, kMostGraceSeconds);
}

bool makes_backups(const meta::Versioned<pb::Schedule>& schedule) {
  return schedule.record.settings().has_keep_backups();
}

}  // namespace

Task<> Lags::update(meta::Reader& reader, const Schedules& schedules) {
  auto followings = co_await reader.list(meta::followings());
  std::erase_if(followings, [](const auto& each) { return each.record.has_ended(); });
  const auto trouble = co_await reader.get(meta::expiry_trouble_key());
  expiry_trouble_ = trouble ? trouble->record.what() : "";
  if (followings.empty() && std::ranges::none_of(schedules, makes_backups)) {
    disks_.clear();
    backups_.clear();
    disks_read_at_ = backups_read_at_ = {};
  } else {
    co_await follow(reader);
  }
  followings_.clear();
  for (auto& each : followings) followings_[each.record.tenant()] = each.record;
  set_marks(schedules);
}

Task<> Lags::follow(meta::Reader& reader) {
  pb::Disk disk;
  const auto take_disk = [&](const pb::Entry& entry) {
    disks_.erase(entry.key());
    if (entry.revision() == 0) return;
    meta::decode_value(entry, disk);
    if (meta::is_gone(disk) || meta::is_being_imported(disk)) return;
    pb::Disk& kept = disks_[entry.key()];
    kept.set_id(disk.id());
    kept.set_name(disk.name());
    kept.set_created(disk.created());
    *kept.mutable_labels() = disk.labels();
    if (disk.has_standby()) kept.mutable_standby()->set_created(disk.standby().created());
  };
  co_await reader.follow(meta::disks().text, disks_read_at_, [this] { disks_.clear(); }, take_disk);

  pb::DiskBackup backup;
  const auto take_backup = [&](const pb::Entry& entry) {
    backups_.erase(entry.key());
    if (entry.revision() == 0) return;
    meta::decode_value(entry, backup);
    if (const int64_t time = meta::restore_point_time(backup)) backups_[entry.key()] = time;
  };
  co_await reader.follow(
      meta::last_backups().text, backups_read_at_, [this] { backups_.clear(); }, take_backup);
}

void Lags::set_marks(const Schedules& schedules) {
  std::map<std::string_view, std::vector<const pb::Schedule*>> by_tenant;
  for (const auto& each : schedules) {
    if (makes_backups(each)) by_tenant[each.record.settings().tenant()].push_back(&each.record);
  }
  sources_.clear();
  standbys_.clear();
  for (const auto& [key, disk] : disks_) {
    const std::string_view tenant = meta::tenant_of(disk.name());
    if (const auto following = followings_.find(tenant);
        disk.has_standby() && following != followings_.end()) {
      const int64_t point = disk.standby().created();
      standbys_.push_back(
          {disk.id(), disk.name(), point != 0 ? point : disk.created(),
           std::max(following->second.checked(), disk.created()) + kLeastGraceSeconds});
    }
    const auto backup = backups_.find((meta::last_backups() / disk.id()).text);
    std::optional<Mark> strictest;
    for (const std::string_view scope : {tenant, std::string_view()}) {
      for (const pb::Schedule* schedule : by_tenant[scope]) {
        if (!meta::covers(schedule->settings(), disk)) continue;
        const int64_t wanted = std::max(disk.created(), schedule->created());
        const int64_t since = backup == backups_.end() ? wanted : backup->second;
        const int64_t late_from = std::max(since, wanted) + allowed_lag(schedule->settings());
        if (!strictest || late_from < strictest->late_from)
          strictest = {disk.id(), disk.name(), since, late_from};
      }
    }
    if (strictest) sources_.push_back(std::move(*strictest));
  }
}

pb::LagStatus Lags::summarise(const std::vector<Mark>& marks) const {
  const int64_t now = env_.unix_seconds();
  const auto lag_of = [now](const Mark& mark) -> uint64_t {
    return now - std::min(mark.since, now);
  };
  pb::LagStatus summary;
  summary.set_disks(marks.size());
  std::vector<const Mark*> all;
  for (const Mark& mark : marks) {
    all.push_back(&mark);
    summary.set_late_disks(summary.late_disks() + (now >= mark.late_from ? 1 : 0));
    summary.set_longest_lag_seconds(std::max(summary.longest_lag_seconds(), lag_of(mark)));
  }
  const auto rank = [now](const Mark* mark) {
    return std::tuple(now < mark->late_from, mark->since, std::string_view(mark->disk));
  };
  std::vector<const Mark*> worst(std::min(all.size(), kMostLagsListed));
  std::ranges::partial_sort_copy(all, worst, {}, rank, rank);
  for (const Mark* mark : worst) {
    pb::DiskLag& disk = *summary.add_worst();
    disk.set_id(fmt::format("{:016x}", mark->id));
    disk.set_name(mark->disk);
    disk.set_lag_seconds(lag_of(*mark));
    disk.set_late(now >= mark->late_from);
  }
  return summary;
}

void Lags::describe(pb::ClusterStatus& status) const {
  const auto warn = [&](const pb::LagStatus& lags, std::string_view what, const char* action) {
    if (lags.late_disks() == 0) return;
    const pb::DiskLag& worst = lags.worst(0);
    add(status, "backup-failing", pb::Problem::WARNING,
        fmt::format("{} is late for {}", what, disks_text(lags.late_disks(), worst.name())),
        fmt::format("the lag of {} is {}", worst.name(), seconds_text(worst.lag_seconds())),
        action);
  };
  *status.mutable_backup() = summarise(sources_);
  *status.mutable_standby() = summarise(standbys_);
  warn(status.backup(), "the backup",
       "see `millpond schedule ls`, and check that hosts reach the bucket");
  warn(status.standby(), "the standby", "check that managers and hosts reach the bucket");
  for (const auto& [tenant, following] : followings_) {
    if (following.trouble().empty()) continue;
    const std::string who = tenant == meta::kLaterTenants ? "new tenants" : "tenant " + tenant;
    add(status, "backup-failing", pb::Problem::WARNING, who + " cannot follow the bucket",
        following.trouble(), "mend that; it is tried again by itself");
  }
  if (expiry_trouble_.empty()) return;
  add(status, "backup-failing", pb::Problem::WARNING,
      "the room of expired restore points is not freed", expiry_trouble_,
      "mend that; it is tried again every hour");
}

}  // namespace millpond::manager
