#include "manager/commands/backups.h"

#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/converge.h"
#include "manager/commands/disk_pages.h"
#include "manager/commands/level.h"
#include "manager/commands/lookup.h"
#include "manager/commands/repeats.h"
#include "manager/commands/sites.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/labels.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

// Leaves out the disks that are being imported, and those that follow another site.
Task<std::vector<std::string>> choose_for_backup(Context& context,
                                                 const pb::BackupRequest& request) {
  std::vector<std::string> names;
  for (const std::string& text : request.names()) {
    const meta::Path path = meta::parse_path(text);
    names.push_back(path.snapshot.empty() ? path.disk : path.disk + "@" + path.snapshot);
  }
  if (!names.empty()) co_return names;
  pb::ListDisksRequest listing;
  listing.set_tenant(request.tenant());
  listing.set_prefix(request.prefix());
  *listing.mutable_selector() = request.selector();
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  if (!request.tenant().empty()) co_await meta::find_tenant(reader, request.tenant());
  const DiskPage page = co_await read_disk_page(reader, listing);
  for (const pb::Disk& disk : page.disks) {
    if (!meta::is_being_imported(disk) && !disk.has_standby()) names.push_back(disk.name());
  }
  if (names.empty() && !(request.prefix().empty() && request.selector().empty())) {
    throw Error(Code::kNotFound, "no disk fits that choice; `millpond disk ls` lists them");
  }
  co_return names;
}

// A job that is failing is tried again at once.
Task<bool> try_add_backup_job(Context& context, const SeenSnapshot& seen, bool owns_snapshot) {
  meta::Reader reader(context.meta);
  meta::Transaction transaction(context.meta);
  if (co_await has_receipt(context, reader, transaction, seen.snapshot.layer())) co_return true;
  auto snapshot = co_await reader.get(key_of(seen.snapshot));
  if (!snapshot || snapshot->record.layer() != seen.snapshot.layer()) {
    throw Error(Code::kNotFound, "{} has been removed", seen.path);
  }
  const meta::Key<pb::BackupJob> key = meta::backup_jobs() / seen.snapshot.layer();
  const auto present = co_await reader.get(key);
  if (present && present->record.trouble().empty() && snapshot->record.backed_up() == 0) {
    co_return true;
  }
  pb::BackupJob job =
      present ? present->record : meta::backup_job_for(context.env(), seen.snapshot);
  job.clear_trouble();
  if (owns_snapshot) job.set_owns_snapshot(true);
  transaction.expect(key, present ? present->revision : 0);
  transaction.put(key, job);
  transaction.expect(key_of(seen.snapshot), snapshot->revision);
  // Its point may have been removed since, so only this job can say that it is done.
  snapshot->record.clear_backed_up();
  transaction.put(key_of(seen.snapshot), snapshot->record);
  co_return (co_await transaction.commit()).has_value();
}

// By the places of those of `paths` that are of copies.
Task<std::map<size_t, Error>> refusals_of_copies(Context& context, pb::Intent intent,
                                                 std::vector<std::string> paths) {
  for (std::string& path : paths) path = meta::parse_path(path).disk;
  const auto disks = co_await resolve_all(context, intent, paths);
  meta::Reader reader(context.meta);
  std::map<size_t, Error> refusals;
  for (size_t i = 0; i < disks.size(); ++i) {
    if (!disks[i]) continue;
    if (auto refusal = co_await refusal_of_copy(reader, *disks[i])) refusals.emplace(i, *refusal);
  }
  co_return refusals;
}

Task<> add_backup_job(Context& context, pb::Intent intent, std::string path, bool is_new) {
  if (is_new) intent.clear_revision();
  try {
    const SeenSnapshot seen = co_await resolve_snapshot(context, intent, path);
    if (!is_new && (co_await resolve(context, intent, meta::parse_path(path).disk)).has_standby()) {
      throw Error(Code::kBusy, "{} follows another site, which makes its backups", path);
    }
    co_await converge(context, [&] { return try_add_backup_job(context, seen, is_new); });
  } catch (const Error& error) {
    throw is_new ? left_open(error) : error;
  }
}

struct NamedJob {
  pb::Disk disk;
  meta::Versioned<pb::BackupJob> job;

  std::string path() const { return disk.name() + "@" + job.record.snapshot(); }
};

// By name.
Task<std::vector<NamedJob>> list_backup_jobs(meta::Reader& reader, std::string tenant) {
  const auto jobs = co_await reader.list(meta::backup_jobs());
  std::vector<meta::Key<pb::Disk>> keys;
  keys.reserve(jobs.size());
  for (const auto& job : jobs) keys.push_back(meta::disks() / job.record.disk());
  auto disks = co_await reader.get_all(std::move(keys));
  std::vector<NamedJob> named;
  for (size_t i = 0; i < jobs.size(); ++i) {
    pb::Disk disk = disks[i] ? std::move(disks[i]->record) : pb::Disk();
    if (meta::is_gone(disk)) disk.clear_name();  // its job is about to be dropped
    if (!jobs[i].record.removed_from().empty()) disk.set_name(jobs[i].record.removed_from());
    if (disk.name().empty() || (!tenant.empty() && meta::tenant_of(disk.name()) != tenant))
      continue;
    named.push_back({std::move(disk), jobs[i]});
  }
  std::ranges::sort(named, {}, &NamedJob::path);
  co_return named;
}

Task<bool> try_cancel_backup(Context& context, LayerId layer) {
  meta::Reader reader(context.meta);
  const auto job = co_await reader.get(meta::backup_jobs() / layer);
  if (!job || co_await was_erased_before(context, meta::backup_jobs() / layer, job->revision)) {
    co_return true;
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(meta::backup_jobs() / layer, job->revision);
  transaction.erase(meta::backup_jobs() / layer);
  co_return (co_await transaction.commit()).has_value();
}

void describe_job(pb::BackupProgress& progress, const pb::BackupJob& job) {
  using Progress = pb::BackupProgress;
  const Progress::State untroubled = job.host().empty() ? Progress::WAITING : Progress::RUNNING;
  progress.set_state(job.trouble().empty() ? untroubled : Progress::FAILING);
  progress.set_host(job.host());
  progress.set_done_bytes(job.done_bytes());
  progress.set_total_bytes(job.total_bytes());
  progress.set_error(job.trouble());
  if (!progress.awaits_image()) progress.set_asked(job.asked());
}

// In two reads, however many they are. An empty record stands for one that is not there.
Task<std::vector<pb::Snapshot>> read_snapshots_at(meta::Reader& reader,
                                                  const std::vector<std::string>& paths) {
  std::vector<meta::Key<pb::DiskRef>> names;
  names.reserve(paths.size());
  for (const auto& path : paths)
    names.push_back(meta::disk_names() / parse_snapshot_path(path).disk);
  std::vector<meta::Key<pb::Snapshot>> keys;
  for (const auto& ref : co_await reader.get_all(std::move(names))) {
    keys.push_back(meta::snapshots(ref ? ref->record.disk() : 0) /
                   meta::parse_path(paths[keys.size()]).snapshot);
  }
  std::vector<pb::Snapshot> snapshots;
  for (auto& found : co_await reader.get_all(std::move(keys))) {
    snapshots.push_back(found ? std::move(found->record) : pb::Snapshot());
  }
  co_return snapshots;
}

}  // namespace

Task<pb::Outcomes> create_backups(Context& context, pb::BackupRequest request) {
  if (!context.announce_backups) {
    throw Error(Code::kInvalid,
                "the manager knows of no bucket: add the section [backup] to the configuration on "
                "every manager's machine, and restart the managers");
  }
  require_tenants_level(context, "backups to a bucket");
  std::vector<std::string> paths = co_await choose_for_backup(context, request);
  const auto refusals = co_await refusals_of_copies(context, request.intent(), paths);
  pb::EachDiskRequest each;
  *each.mutable_intent() = request.intent();
  each.set_snapshot(fmt::format("backup-{:08x}", request.intent().id() >> 32));
  std::map<size_t, int> place_in_each;
  for (size_t i = 0; i < paths.size(); ++i) {
    if (paths[i].contains('@') || refusals.contains(i)) continue;
    place_in_each[i] = each.disks().names_size();
    each.mutable_disks()->add_names(paths[i]);
    paths[i] += "@" + each.snapshot();
  }
  pb::Outcomes taken;
  if (!place_in_each.empty()) taken = co_await snapshot_each(context, each);
  pb::Outcomes outcomes = co_await for_each_name(context, paths, [&](size_t i, pb::Outcome&) {
    if (refusals.contains(i)) throw Error(refusals.at(i));
    const bool is_new = place_in_each.contains(i);
    if (is_new && taken.outcomes(place_in_each[i]).code() != 0) {
      const pb::Outcome& failure = taken.outcomes(place_in_each[i]);
      throw Error(static_cast<Code>(failure.code()), "{}", failure.error());
    }
    return add_backup_job(context, request.intent(), paths[i], is_new);
  });
  context.announce_backups();
  co_return outcomes;
}

Task<pb::Outcomes> cancel_backups(Context& context, pb::BackupRequest request) {
  const std::vector<std::string> names = co_await choose_for_backup(context, request);
  for (size_t i = 0; i < static_cast<size_t>(request.names_size()); ++i) {
    co_await resolve(context, request.intent(), meta::parse_path(names[i]).disk);
  }
  const std::set<std::string> chosen(names.begin(), names.end());
  const bool is_all =
      request.names().empty() && request.prefix().empty() && request.selector().empty();
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  std::vector<std::string> paths;
  std::vector<LayerId> layers;
  for (const NamedJob& each : co_await list_backup_jobs(reader, is_all ? request.tenant() : "")) {
    if (!is_all && !chosen.contains(each.disk.name()) && !chosen.contains(each.path())) continue;
    paths.push_back(each.path());
    layers.push_back(each.job.record.layer());
  }
  pb::Outcomes outcomes = co_await for_each_name(context, paths, [&](size_t i, pb::Outcome&) {
    return converge(context,
                    [&context, layer = layers[i]] { return try_cancel_backup(context, layer); });
  });
  if (context.announce_backups) context.announce_backups();
  co_return outcomes;
}

Task<pb::BackupProgressList> backup_progress(Context& context, pb::BackupJobQuery query) {
  meta::Reader reader(context.meta);
  pb::BackupProgressList list;
  if (query.names().empty()) {
    for (const NamedJob& each : co_await list_backup_jobs(reader, query.tenant())) {
      pb::BackupProgress& progress = *list.add_backups();
      progress.set_name(each.path());
      describe_job(progress, each.job.record);
    }
    co_return list;
  }
  const std::vector paths = to_vector(query.names());
  const std::vector<pb::Snapshot> snapshots = co_await read_snapshots_at(reader, paths);
  std::set<LayerId> layers;
  for (const pb::Snapshot& each : snapshots) layers.insert({each.layer(), each.origin().layer()});
  std::vector<meta::Key<pb::BackupJob>> keys;
  keys.reserve(layers.size());
  for (const LayerId layer : layers) keys.push_back(meta::backup_jobs() / layer);
  std::map<LayerId, pb::BackupJob> jobs;
  for (const auto& job : co_await reader.get_all(std::move(keys))) {
    if (job) jobs[job->record.layer()] = job->record;
  }
  for (size_t i = 0; i < paths.size(); ++i) {
    const pb::Snapshot& snapshot = snapshots[i];
    pb::BackupProgress& progress = *list.add_backups();
    progress.set_name(paths[i]);
    if (snapshot.layer() == 0) progress.set_state(pb::BackupProgress::REMOVED);
    if (snapshot.backed_up() != 0) progress.set_state(pb::BackupProgress::DONE);
    if (!jobs.contains(snapshot.layer())) continue;
    describe_job(progress, jobs[snapshot.layer()]);
    progress.set_awaits_image(progress.host().empty() && jobs.contains(snapshot.origin().layer()));
    if (progress.awaits_image()) describe_job(progress, jobs[snapshot.origin().layer()]);
  }
  co_return list;
}

}  // namespace millpond::manager
