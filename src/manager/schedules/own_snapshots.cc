#include "manager/schedules/own_snapshots.h"

#include <absl/container/flat_hash_map.h>

#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/scheduled_snapshots.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/retention.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "runtime/base/pieces.h"

namespace millpond::manager {
namespace {

// For more, it is cheaper to go through all snapshots, which a manager has in memory.
constexpr size_t kMostDisksListedSingly = 200;
constexpr size_t kListingsAtOnce = 16;
constexpr size_t kRemovalsInCommit = 16;
constexpr size_t kRemovingCommitsAtOnce = 4;
constexpr Duration kPatienceWithReaders = 2s;

bool is_taken_by(const pb::ScheduleSettings& schedule, const pb::Snapshot& snapshot) {
  return is_scheduled(snapshot) && meta::scheduled_time(schedule.schedule(), snapshot.name());
}

Task<> list_own(meta::Reader& reader, const pb::ScheduleSettings& schedule, ScheduledDisk& found) {
  std::vector<meta::Key<pb::BackupJob>> jobs;
  for (auto& [snapshot, revision] : co_await reader.list(meta::snapshots(found.disk.id()))) {
    if (!is_taken_by(schedule, snapshot)) continue;
    if (schedule.has_keep_backups()) jobs.push_back(meta::backup_jobs() / snapshot.layer());
    found.snapshots.push_back(std::move(snapshot));
  }
  for (const auto& job : co_await reader.get_all(std::move(jobs))) {
    if (!job) continue;
    found.being_backed_up = job->record.snapshot();
    found.is_failing = !job->record.trouble().empty();
  }
}

Task<> scan_own(meta::Reader& reader, const pb::ScheduleSettings& schedule,
                std::vector<ScheduledDisk>& found) {
  absl::flat_hash_map<DiskId, ScheduledDisk*> by_id;
  for (ScheduledDisk& each : found) by_id[each.disk.id()] = &each;
  std::map<LayerId, bool> jobs;  // whether each is failing
  for (const auto& [job, revision] : co_await reader.list(meta::backup_jobs())) {
    jobs[job.layer()] = !job.trouble().empty();
  }
  co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), [&](const pb::Snapshot& snapshot) {
    const auto disk = by_id.find(snapshot.disk());
    if (disk == by_id.end() || !is_taken_by(schedule, snapshot)) return;
    disk->second->snapshots.push_back(snapshot);
    if (!jobs.contains(snapshot.layer())) return;
    disk->second->being_backed_up = snapshot.name();
    disk->second->is_failing = jobs[snapshot.layer()];
  });
}

// The records that keep a snapshot while they exist.
std::array<std::string, 3> keepers_of(const pb::Snapshot& snapshot) {
  return {(meta::protections() / snapshot.layer()).text, (meta::offers() / snapshot.layer()).text,
          (meta::backup_jobs() / snapshot.layer()).text};
}

template <class Record>
LayerId layer_in(const std::optional<pb::Entry>& entry) {
  Record record;
  if (entry) meta::decode_value(*entry, record);
  return record.layer();
}

Task<bool> try_remove_unneeded(Context& context, std::span<const pb::Snapshot> snapshots,
                               Time began, size_t& removed) {
  std::vector<std::string> keys;
  for (const pb::Snapshot& snapshot : snapshots) {
    keys.push_back(key_of(snapshot).text);
    keys.push_back((meta::last_backups() / snapshot.disk()).text);
    std::ranges::move(keepers_of(snapshot), back_inserter(keys));
  }
  meta::Reader reader(context.meta);
  const auto entries = co_await reader.get_entries(std::move(keys));
  const size_t for_each = entries.size() / snapshots.size();
  meta::Transaction transaction(context.meta);
  size_t count = 0;
  for (size_t i = 0; i < snapshots.size(); ++i) {
    const pb::Snapshot& snapshot = snapshots[i];
    const std::span own = std::span(entries).subspan(i * for_each, for_each);
    if (layer_in<pb::Snapshot>(own[0]) != snapshot.layer() ||
        layer_in<pb::DiskBackup>(own[1]) == snapshot.layer() ||
        std::ranges::any_of(own.subspan(2), [](const auto& each) { return each.has_value(); })) {
      continue;
    }
    if (co_await context.count_clones(snapshot.layer(), began) > 0) continue;
    // One that is being read, or may be, waits for a later run.
    const Result<bool> is_unread = co_await attempt(with_timeout(
        context.env(), kPatienceWithReaders,
        check_unread(context, reader, meta::Reader::decode<pb::Snapshot>(*own[0]).record,
                     snapshot.name())));
    if (!is_unread) continue;
    if (!*is_unread) co_return false;
    for (const std::string& key : keepers_of(snapshot)) {
      transaction.expect(meta::Key<pb::Ticket>{key}, 0);
    }
    transaction.expect(key_of(snapshot), own[0]->revision());
    transaction.erase(key_of(snapshot));
    ++count;
  }
  if (count != 0 && !co_await transaction.commit()) co_return false;
  removed += count;
  co_return true;
}

}  // namespace

uint64_t id_of(const pb::ScheduleSettings& schedule) {
  uint64_t id = 0;
  for (const char c : meta::full_name_of(schedule)) id = mix(id, static_cast<uint8_t>(c));
  return id;
}

uint32_t calendar_of(const pb::ScheduleSettings& schedule) {
  return id_of(schedule) % meta::kCalendars;
}

Task<std::vector<pb::Disk>> covered_disks(meta::Reader& reader, pb::ScheduleSettings schedule) {
  pb::ListDisksRequest listing;
  listing.set_tenant(schedule.tenant());
  *listing.mutable_selector() = schedule.selector();
  std::vector<pb::Disk> disks = co_await lasting_disks(reader, std::move(listing));
  std::erase_if(disks, [&](const pb::Disk& disk) { return !meta::covers(schedule, disk); });
  co_return disks;
}

Task<std::vector<ScheduledDisk>> find_own_snapshots(Env& env, meta::Reader& reader,
                                                    pb::ScheduleSettings schedule,
                                                    std::vector<pb::Disk> disks) {
  std::vector<ScheduledDisk> found;
  found.reserve(disks.size());
  for (pb::Disk& disk : disks) found.push_back({std::move(disk)});
  if (found.size() > kMostDisksListedSingly) {
    co_await scan_own(reader, schedule, found);
    co_return found;
  }
  std::vector<Task<>> listings;
  listings.reserve(found.size());
  for (ScheduledDisk& each : found) listings.push_back(list_own(reader, schedule, each));
  co_await run_all(env, std::move(listings), kListingsAtOnce);
  co_return found;
}

Task<size_t> remove_unneeded(Context& context, std::vector<pb::Snapshot> snapshots) {
  const Time began = context.env().now();
  size_t removed = 0;
  std::vector<Task<>> commits;
  for (const auto some : in_pieces(snapshots, kRemovalsInCommit)) {
    commits.push_back(converge(
        context, [&, some] { return try_remove_unneeded(context, some, began, removed); }));
  }
  co_await run_all(context.env(), std::move(commits), kRemovingCommitsAtOnce);
  if (removed != 0) co_await end_exports_of_removed(context, snapshots.front().disk());
  co_return removed;
}

}  // namespace millpond::manager
