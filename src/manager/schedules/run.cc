#include "manager/schedules/run.h"

#include <spdlog/spdlog.h>

#include "manager/commands/audited_store.h"
#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/converge.h"
#include "manager/commands/era.h"
#include "manager/commands/scheduled_snapshots.h"
#include "manager/commands/sites.h"
#include "manager/commands/unhurried_store.h"
#include "manager/schedules/mates.h"
#include "manager/schedules/own_snapshots.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/retention.h"
#include "runtime/base/mix.h"
#include "runtime/base/pieces.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

// A manager that was paused for longer must look at the time again. It is well within the life of
// the receipts that keep a snapshot from being taken twice.
constexpr Duration kLongestStep = 10min;
constexpr size_t kJobsInCommit = 32;
constexpr size_t kJobCommitsAtOnce = 4;
constexpr size_t kMostFailedIds = 1024;
constexpr int kFailuresNamed = 10;
constexpr size_t kDisksBetweenPauses = 100;

// Work that takes no effect once `era` is over, and that gives way to failovers.
struct WorkInEra {
  WorkInEra(const Context& shared, Requesters& requesters, Revision era)
      : nobody(requesters, {}),
        unhurried(shared.meta.store),
        store(unhurried, era, nobody),
        context(shared.through(store)) {
    context.attempt = {.era = meta::CommandEra{era}, .cut_by = shared.env().now() + kLongestStep};
  }

  Requesters::Watch nobody;
  UnhurriedStore unhurried;
  EraStore store;
  Context context;
};

Task<bool> try_add_jobs(Context& context, std::span<const pb::BackupJob> jobs) {
  std::vector<meta::Key<pb::BackupJob>> keys;
  for (const pb::BackupJob& job : jobs) keys.push_back(meta::backup_jobs() / job.layer());
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get_all(std::move(keys));
  if (std::ranges::all_of(present, [](const auto& job) { return job.has_value(); })) co_return true;
  meta::Transaction transaction(context.meta);
  for (size_t i = 0; i < jobs.size(); ++i) {
    if (!present[i]) meta::add_backup_job(transaction, jobs[i]);
  }
  co_return (co_await transaction.commit()).has_value();
}

class Run {
 public:
  Run(const Context& shared, meta::Versioned<pb::Schedule> schedule, int64_t due)
      : shared_(shared), schedule_(std::move(schedule)), due_(due) {}

  Task<> carry_out(Requesters& requesters) {
    WorkInEra taking(shared_, requesters, co_await read_era());
    co_await take_snapshots(taking.context);
    // That has ended its era if a host gave no answer.
    WorkInEra rest(shared_, requesters, co_await read_era());
    const std::vector<ScheduledDisk> disks = co_await read_disks(rest.context);
    if (settings_.has_keep_backups()) co_await add_backup_jobs(rest.context, disks);
    const size_t removed = co_await remove_unneeded(rest.context, co_await find_expired(disks));
    co_await record(rest.context, disks, removed);
  }

 private:
  meta::Key<pb::Schedule> key() const {
    return meta::schedules(settings_.tenant()) / settings_.schedule();
  }
  const pb::Snapshot* snapshot_in(const ScheduledDisk& disk) const {
    const auto found = std::ranges::find(disk.snapshots, name_, &pb::Snapshot::name);
    return found == disk.snapshots.end() ? nullptr : &*found;
  }

  Task<Revision> read_era() {
    meta::Reader reader(shared_.meta);
    const auto present = co_await reader.get(key());
    if (!present || present->revision != schedule_.revision) {
      throw Error(Code::kFenced, "its record has changed");
    }
    co_return co_await meta::current_era(reader, calendar_of(settings_));
  }

  Task<std::vector<ScheduledDisk>> read_disks(Context& context) {
    meta::Reader reader(context.meta);
    std::vector<pb::Disk> disks;
    if (is_retry_ && !last_.failed_ids().empty()) {
      std::vector<meta::Key<pb::Disk>> keys;
      for (const DiskId id : last_.failed_ids()) keys.push_back(meta::disks() / id);
      for (auto& disk : co_await reader.get_all(std::move(keys))) {
        if (disk && meta::covers(settings_, disk->record)) disks.push_back(std::move(disk->record));
      }
    } else {
      disks = co_await covered_disks(reader, settings_);
    }
    co_return co_await find_own_snapshots(context.env(), reader, settings_, std::move(disks));
  }

  Task<> take_snapshots(Context& context) {
    std::vector<pb::Disk> lacking;
    for (ScheduledDisk& each : co_await read_disks(context)) {
      if (snapshot_in(each) == nullptr) lacking.push_back(std::move(each.disk));
    }
    // A host's queue is given up after a few stuck disks, which must not always be at its head.
    const uint64_t salt = is_retry_ ? context.env().random() : 0;
    std::ranges::sort(lacking, {}, [salt](const pb::Disk& disk) { return mix(salt, disk.id()); });
    const pb::Outcomes outcomes = co_await snapshot_vms(context, scheduled_intent(name_), lacking,
                                                        name_, settings_.freezes());
    for (size_t i = 0; const pb::Outcome& outcome : outcomes.outcomes()) {
      const DiskId disk = lacking[i++].id();
      if (outcome.code() != 0) failures_[disk] = outcome.error();
      if (outcome.warning().empty() || unfrozen_disks_++ != 0) continue;
      unfrozen_.set_name(lacking[i - 1].name());
      unfrozen_.set_error(outcome.warning());
    }
  }

  // A disk has one job at a time. Otherwise, while the bucket is down, they would keep every
  // snapshot from being removed.
  Task<> add_backup_jobs(Context& context, const std::vector<ScheduledDisk>& disks) {
    meta::Reader reader(context.meta);
    // A retry has only the disks that failed.
    std::vector<ScheduledDisk> all;
    if (is_retry_) {
      all = co_await find_own_snapshots(context.env(), reader, settings_,
                                        co_await covered_disks(reader, settings_));
    }
    const Mates mates(is_retry_ ? all : disks, name_);
    std::vector<pb::BackupJob> jobs;
    for (const ScheduledDisk& each : disks) {
      const pb::Snapshot* snapshot = snapshot_in(each);
      if (snapshot == nullptr || snapshot->backed_up() != 0 || each.being_backed_up == name_) {
        continue;
      }
      const std::string awaited = each.being_backed_up.empty()
                                      ? mates.awaited_by(each.disk)
                                      : each.disk.name() + "@" + each.being_backed_up;
      if (const auto refusal = co_await refusal_of_copy(reader, each.disk)) {
        failures_[each.disk.id()] = refusal->what();
      } else if (context.roster.records().cluster.deletion_stopped()) {
        // Its point would be the disk's newest, and the metadata may yet go forward again.
        failures_[each.disk.id()] = "its backup waits for `millpond resume-deletion`";
      } else if (!awaited.empty()) {
        failures_[each.disk.id()] = "its backup waits for that of " + awaited;
      } else {
        jobs.push_back(meta::backup_job_for(context.env(), *snapshot));
        jobs.back().set_schedule(meta::full_name_of(settings_));
        mates.add_to(jobs.back(), each.disk);
      }
    }
    std::vector<Task<>> commits;
    for (const auto some : in_pieces(jobs, kJobsInCommit)) {
      commits.push_back(
          converge(context, [&context, some] { return try_add_jobs(context, some); }));
    }
    co_await run_all(context.env(), std::move(commits), kJobCommitsAtOnce);
  }

  Task<std::vector<pb::Snapshot>> find_expired(const std::vector<ScheduledDisk>& disks) {
    std::vector<pb::Snapshot> expired;
    for (const auto some : in_pieces(disks, kDisksBetweenPauses)) {
      for (const ScheduledDisk& each : some) {
        std::vector<std::string> names;
        std::ranges::transform(each.snapshots, back_inserter(names), &pb::Snapshot::name);
        for (const size_t i : meta::expired(names, settings_.schedule(), settings_.keep(), name_)) {
          expired.push_back(each.snapshots[i]);
        }
      }
      co_await shared_.env().sleep(1ms);  // heartbeats share this thread
    }
    co_return expired;
  }

  // One entry in the audit log stands for the run. One for each snapshot would soon push out all
  // that people did.
  Task<> record(Context& context, const std::vector<ScheduledDisk>& disks, size_t removed) {
    pb::Schedule schedule = schedule_.record;
    pb::ScheduleRun& run = *schedule.mutable_run() = {};
    run.set_due(due_);
    run.set_began(is_retry_ ? last_.began() : began_);
    run.set_ended(context.env().unix_seconds());
    run.set_disks(is_retry_ ? last_.disks() : disks.size());
    run.set_unfrozen_disks(unfrozen_disks_);
    if (unfrozen_disks_ != 0) *run.mutable_unfrozen() = unfrozen_;
    // One that was removed meanwhile is not among these, and has not failed.
    for (const ScheduledDisk& each : disks) {
      const auto failure = failures_.find(each.disk.id());
      if (failure == failures_.end()) continue;
      run.add_failed_ids(each.disk.id());
      if (run.failures_size() == kFailuresNamed) continue;
      pb::Outcome& named = *run.add_failures();
      named.set_name(each.disk.name());
      named.set_error(failure->second);
    }
    run.set_failed_disks(run.failed_ids_size());
    if (run.failed_disks() > kMostFailedIds) run.clear_failed_ids();
    if (is_retry_ && removed == 0 && run.failed_disks() == last_.failed_disks() &&
        run.failures(0).error() == last_.failures(0).error()) {
      co_return;
    }

    const std::string details =
        fmt::format("{}: {}, {} failed; {} expired", name_, count_text(disks.size(), "disk"),
                    run.failed_disks(), count_text(removed, "snapshot"));
    OwnWork logged(context, "schedule run", details);
    meta::Transaction transaction(logged.context.meta);
    transaction.expect(key(), schedule_.revision);
    transaction.put(key(), schedule);
    if (!co_await transaction.commit()) co_return;
    spdlog::info("schedule {} ran for {}", meta::full_name_of(settings_), details);
  }

  const Context& shared_;
  const meta::Versioned<pb::Schedule> schedule_;
  const int64_t due_;
  const pb::ScheduleSettings& settings_ = schedule_.record.settings();
  const pb::ScheduleRun& last_ = schedule_.record.run();
  const bool is_retry_ = last_.due() == due_ && last_.failed_disks() != 0;
  const std::string name_ = meta::scheduled_name(settings_.schedule(), due_);
  const int64_t began_ = shared_.env().unix_seconds();
  std::map<DiskId, std::string> failures_;
  uint32_t unfrozen_disks_ = is_retry_ ? last_.unfrozen_disks() : 0;
  pb::Outcome unfrozen_ = last_.unfrozen();
};

}  // namespace

Task<> run_schedule(const Context& shared, Requesters& requesters,
                    meta::Versioned<pb::Schedule> schedule, int64_t due) {
  Run run(shared, std::move(schedule), due);
  co_await run.carry_out(requesters);
}

}  // namespace millpond::manager
