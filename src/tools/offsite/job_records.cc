#include "tools/offsite/job_records.h"

#include "manager/commands/audited_store.h"
#include "manager/commands/commands.h"
#include "manager/commands/lookup.h"
#include "manager/commands/sites.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"

namespace millpond::offsite {
namespace {

using Snapshots = std::vector<meta::Versioned<pb::Snapshot>>;

// Beyond these, a disk's older snapshots are not weighed as bases.
constexpr int kMostBases = 200;

// A reader that has read those keys with one request.
Task<meta::Reader> read_together(meta::Client meta, Revision revision,
                                 std::vector<std::string> keys) {
  meta::Reader reader(meta, meta::Urgency::kNormal, revision);
  auto found = co_await reader.get_entries(keys);
  pb::Excerpt excerpt;
  excerpt.set_revision(reader.revision());
  for (size_t i = 0; i < keys.size(); ++i) {
    (*excerpt.add_entries() = std::move(found[i]).value_or(pb::Entry())).set_key(keys[i]);
  }
  co_return meta::Reader::knowing(meta, meta::Urgency::kNormal, std::move(excerpt));
}

pb::PointName point_named(const std::string& disk, uint64_t identity) {
  pb::PointName name;
  name.set_disk(disk);
  name.set_identity(identity);
  return name;
}

// A removed image has only its layer's id, which metadata that goes back gives to other contents.
Task<uint64_t> identity_of_removed(meta::Reader& reader, LayerId layer) {
  const auto lineage = co_await reader.get(meta::lineage_key());
  co_return lineage && lineage->record.leap() != 0
      ? mix(mix(layer, lineage->record.leap()), lineage->record.origin())
      : layer;
}

// A point keeps the name that its disk had.
pb::BackupBase base_of(const pb::Snapshot& snapshot, const pb::Disk& disk) {
  pb::BackupBase base;
  const std::string& name = snapshot.backed_up_as().empty() ? disk.name() : snapshot.backed_up_as();
  *base.mutable_point() = point_named(name, meta::identity_of(snapshot));
  base.mutable_snapshot()->set_disk(snapshot.disk());
  base.mutable_snapshot()->set_name(snapshot.name());
  base.mutable_snapshot()->set_layer(snapshot.layer());
  base.mutable_snapshot()->set_size(snapshot.size());
  return base;
}

void add_own_bases(pb::BackupOrder& order, Snapshots snapshots, const pb::Disk& disk,
                   const pb::DiskBackup& last) {
  std::ranges::sort(snapshots, std::greater(), [](const auto& each) {
    return std::pair(each.record.number(), each.record.created());
  });
  for (auto& [snapshot, revision] : snapshots) {
    if (snapshot.layer() == last.layer()) snapshot.set_backed_up_as(last.name());
    // One that came from a backup has an identity, and may have a point.
    if (snapshot.backed_up_as().empty() && snapshot.identity() == 0) continue;
    pb::BackupBase base = base_of(snapshot, disk);
    if (snapshot.layer() == order.snapshot().layer() && base.point().disk() == disk.name())
      continue;
    if (order.bases_size() < kMostBases) *order.add_bases() = std::move(base);
  }
}

// The image's point may be under the name that an earlier backup found, or under its present one.
Task<> add_removed_image(meta::Reader& reader, Env& env, JobPlan& plan, const pb::DiskBackup& last,
                         std::string disk_name) {
  const pb::Origin& origin = plan.order.snapshot().origin();
  pb::RestorePoint& point = *plan.order.mutable_point();
  point.set_image_snapshot(manager::names_in_origin(origin.path()).snapshot);
  pb::BackupBase base;
  base.set_is_image(true);
  base.mutable_snapshot()->set_layer(origin.layer());
  if (last.image_layer() == origin.layer() && last.image_identity() != 0) {
    *point.mutable_image() = point_named(last.image_name(), last.image_identity());
    *(*plan.order.add_bases() = base).mutable_point() = point.image();
  }
  *base.mutable_point() =
      point_named(disk_name, co_await identity_of_removed(reader, origin.layer()));
  const auto layer = co_await reader.get(meta::layers() / origin.layer());
  const auto tenant =
      co_await attempt(meta::find_tenant(reader, std::string(meta::tenant_of(disk_name))));
  if (!tenant && tenant.error().code() != Code::kNotFound) throw Error(tenant.error());
  base.set_can_be_made(layer && layer->record.whole_size() != 0 && origin.disk() != 0 && tenant &&
                       tenant->record.number() == layer->record.tenant());
  *plan.order.add_bases() = base;
  if (!base.can_be_made()) co_return;
  pb::Snapshot image;
  image.set_disk(origin.disk());
  image.set_name(point.image_snapshot());
  image.set_layer(origin.layer());
  plan.image_job = meta::backup_job_for(env, image);
  plan.image_job->set_removed_from(disk_name);
}

Task<> add_image(meta::Reader& reader, Env& env, JobPlan& plan, const pb::DiskBackup& last) {
  const pb::Origin& origin = plan.order.snapshot().origin();
  if (origin.layer() == 0) co_return;
  const meta::Path path = manager::names_in_origin(origin.path());
  const auto disk = co_await reader.get(meta::disks() / origin.disk());
  const auto image = co_await reader.get(meta::snapshots(origin.disk()) / path.snapshot);
  if (!disk || !image || image->record.layer() != origin.layer()) {
    const bool has_name = disk && !meta::is_gone(disk->record);
    co_return co_await add_removed_image(reader, env, plan, last,
                                         has_name ? disk->record.name() : path.disk);
  }
  pb::Disk holder = disk->record;
  if (meta::is_gone(holder)) holder.set_name(path.disk);
  pb::BackupBase& base = *plan.order.add_bases() = base_of(image->record, holder);
  base.set_is_image(true);
  base.set_can_be_made(!holder.has_standby() && !meta::is_gone(holder));
  if (co_await manager::refusal_of_copy(reader, disk->record)) base.clear_can_be_made();
  *plan.order.mutable_point()->mutable_image() = base.point();
  plan.order.mutable_point()->set_image_snapshot(path.snapshot);
  if (base.can_be_made()) plan.image_job = meta::backup_job_for(env, image->record);
}

void describe_point(pb::BackupOrder& order, const pb::BackupJob& job, const pb::Disk& disk) {
  const pb::Snapshot& snapshot = order.snapshot();
  pb::RestorePoint& point = *order.mutable_point();
  *point.mutable_name() = point_named(disk.name(), meta::identity_of(snapshot));
  point.set_snapshot(job.snapshot());
  point.set_created(job.created());
  point.set_size(snapshot.size());
  *point.mutable_labels() = disk.labels();
  *point.mutable_limits() = disk.limits();
  point.mutable_position()->set_created(job.created());
  point.mutable_position()->set_number(snapshot.number());
  point.set_resets_on_stop(disk.on_stop().reset());
  point.set_is_protected(disk.is_protected());
  *point.mutable_ancestry() = snapshot.ancestry();
  point.set_disk_id(meta::first_id_of(disk));
  point.set_schedule(job.schedule());
  *point.mutable_mates() = job.mates();
  point.set_owns_snapshot(job.owns_snapshot() || !job.schedule().empty());
}

// Sets the order's snapshot, and gives its disk. Of a removed image, only the layer is left.
Task<std::optional<pb::Disk>> find_subject(meta::Reader& reader, const pb::BackupJob& job,
                                           const Snapshots& snapshots, pb::BackupOrder& order) {
  if (!job.removed_from().empty()) {
    const auto layer = co_await reader.get(meta::layers() / job.layer());
    if (!layer || layer->record.whole_size() == 0) co_return std::nullopt;
    order.mutable_snapshot()->set_layer(job.layer());
    order.mutable_snapshot()->set_size(layer->record.whole_size());
    order.mutable_snapshot()->set_identity(co_await identity_of_removed(reader, job.layer()));
    const auto holder = co_await reader.get(meta::disks() / job.disk());
    pb::Disk former;
    former.set_id(holder ? meta::first_id_of(holder->record) : job.disk());
    former.set_name(job.removed_from());
    former.set_tenant(layer->record.tenant());
    co_return former;
  }
  const auto disk = co_await reader.get(meta::disks() / job.disk());
  if (!disk || disk->record.has_standby() || meta::is_gone(disk->record)) co_return std::nullopt;
  for (const auto& [snapshot, revision] : snapshots) {
    if (snapshot.layer() != job.layer()) continue;
    *order.mutable_snapshot() = snapshot;
    co_return disk->record;
  }
  co_return std::nullopt;
}

// `edit` gives the job as it is to be, or nothing for none.
using JobEdit = std::function<std::optional<pb::BackupJob>(std::optional<pb::BackupJob>)>;

Task<bool> try_edit_job(manager::Context& context, LayerId layer, const JobEdit& edit) {
  const meta::Key<pb::BackupJob> key = meta::backup_jobs() / layer;
  meta::Reader reader(context.meta);
  const auto found = co_await reader.get(key);
  const auto wanted = edit(found ? std::optional(found->record) : std::nullopt);
  if (!found && !wanted) co_return true;
  if (found && wanted && found->record.SerializeAsString() == wanted->SerializeAsString()) {
    co_return true;
  }
  meta::Transaction transaction(context.meta);
  transaction.expect(key, found ? found->revision : 0);
  wanted ? transaction.put(key, *wanted) : transaction.erase(key);
  co_return (co_await transaction.commit()).has_value();
}

Task<> edit_job(manager::Context& context, LayerId layer, JobEdit edit) {
  co_await converge(context, [&] { return try_edit_job(context, layer, edit); });
}

// Unless someone has found a use for it.
Task<> remove_owned_snapshot(manager::Context& shared, meta::Reader& reader,
                             const pb::Snapshot& snapshot) {
  const LayerId layer = snapshot.layer();
  const auto uses = co_await reader.get_entries({(meta::backup_jobs() / layer).text,
                                                 (meta::protections() / layer).text,
                                                 (meta::offers() / layer).text});
  if (std::ranges::any_of(uses, &std::optional<pb::Entry>::has_value)) co_return;
  if (co_await shared.count_clones(layer, shared.env().now() - 1s) > 0) co_return;
  const auto disk = co_await reader.get(meta::disks() / snapshot.disk());
  if (!disk) co_return;
  pb::RemoveRequest request;
  request.mutable_intent()->set_revision(reader.revision());
  request.add_names(disk->record.name() + "@" + snapshot.name());
  request.set_made_by(snapshot.intent());
  manager::OwnWork work(shared, "snapshot rm");
  const pb::Outcome outcome = (co_await remove_snapshots(work.context, request)).outcomes(0);
  if (outcome.code() == 0 || outcome.code() == static_cast<uint32_t>(Code::kBusy)) co_return;
  throw Error(Code::kUnavailable, "{}", outcome.error());
}

// Those that were taken only for the backups up to `last`.
Task<> remove_owned_snapshots(manager::Context& shared, meta::Reader& reader,
                              const pb::DiskBackup& last) {
  std::set<LayerId> layers(last.overtaken().begin(), last.overtaken().end());
  if (last.owns_snapshot()) layers.insert(last.layer());
  if (layers.empty()) co_return;
  for (const auto& [snapshot, revision] : co_await reader.list(meta::snapshots(last.disk()))) {
    if (layers.contains(snapshot.layer())) co_await remove_owned_snapshot(shared, reader, snapshot);
  }
}

pb::SitePosition position_of(const pb::DiskBackup& backup) {
  pb::SitePosition position;
  position.set_number(backup.number());
  position.set_created(backup.created());
  return position;
}

Task<bool> try_finish(manager::Context& context, pb::DiskBackup made) {
  const auto job_key = meta::backup_jobs() / made.layer();
  const auto snapshot_key = meta::snapshots(made.disk()) / made.snapshot();
  const auto last_key = meta::last_backups() / made.disk();
  meta::Reader reader =
      co_await read_together(context.meta, 0, {job_key.text, snapshot_key.text, last_key.text});
  const auto job = co_await reader.get(job_key);
  if (!job) co_return true;
  meta::Transaction transaction(context.meta);
  transaction.expect(job_key, job->revision);
  transaction.erase(job_key);
  // While a disk has a snapshot it cannot be removed, so its DiskBackup never outlasts it.
  auto snapshot = co_await reader.get(snapshot_key);
  if (snapshot && snapshot->record.layer() == made.layer()) {
    snapshot->record.set_backed_up(made.finished());
    snapshot->record.set_backed_up_as(made.name());
    transaction.expect(snapshot_key, snapshot->revision);
    transaction.put(snapshot_key, snapshot->record);
    auto [last, revision] =
        (co_await reader.get(last_key)).value_or(meta::Versioned<pb::DiskBackup>());
    const bool is_newest = revision == 0 || !meta::is_before(position_of(made), position_of(last));
    if (last.layer() == made.layer()) {
      made.set_owns_snapshot(last.owns_snapshot());
      *made.mutable_overtaken() = last.overtaken();
    } else if (is_newest) {
      co_await remove_owned_snapshots(context, reader, last);
    } else if (made.owns_snapshot()) {
      // Its command may still be looking at it.
      last.add_overtaken(made.layer());
    }
    transaction.expect(last_key, revision);
    if (is_newest || made.owns_snapshot()) transaction.put(last_key, is_newest ? made : last);
  }
  co_return (co_await transaction.commit()).has_value();
}

}  // namespace

Task<std::optional<JobPlan>> plan_job(manager::Context& context, pb::BackupJob job) {
  meta::Reader first(context.meta);
  JobPlan plan;
  pb::BackupOrder& order = plan.order;
  const Snapshots snapshots = co_await first.list(meta::snapshots(job.disk()));
  const std::optional<pb::Disk> disk = co_await find_subject(first, job, snapshots, order);
  if (!disk) co_return std::nullopt;
  if (const auto refusal = co_await manager::refusal_of_copy(first, *disk)) throw Error(*refusal);
  describe_point(order, job, *disk);
  // A manager of 0.9.0 would drop the takeover from a notice, which would then withdraw it.
  order.mutable_point()->set_took_over(context.overview.directory().view().level() >=
                                       cluster::kRecordedFactsLevel);
  const std::string tenant(meta::tenant_of(disk->name()));
  const pb::Origin& origin = order.snapshot().origin();
  const std::string image = manager::names_in_origin(origin.path()).snapshot;
  meta::Reader reader = co_await read_together(
      context.meta, first.revision(),
      {meta::cluster_key().text, (meta::tenants() / tenant).text,
       (meta::last_backups() / job.disk()).text, (meta::disks() / origin.disk()).text,
       (meta::snapshots(origin.disk()) / image).text});
  const pb::Cluster cluster = (co_await reader.get(meta::cluster_key())).value().record;
  order.mutable_key()->set_owner(job.disk());
  order.mutable_key()->set_tenant(
      packing::current_key_tenant(disk->tenant(), cluster.keystore().tenant()));
  order.mutable_point()->mutable_position()->set_site(cluster.id());
  order.mutable_point()->set_named_revision(reader.revision());
  order.mutable_point()->set_named_at(context.env().unix_seconds());
  *order.mutable_point()->mutable_tenant() = (co_await meta::find_tenant(reader, tenant)).record;

  const auto found = co_await reader.get(meta::last_backups() / job.disk());
  const pb::DiskBackup last = found ? found->record : pb::DiskBackup();
  add_own_bases(order, snapshots, *disk, last);
  co_await add_image(reader, context.env(), plan, last);
  const auto is_last = [&](const auto& each) { return each.record.layer() == last.layer(); };
  if (found && std::ranges::none_of(snapshots, is_last)) {
    *order.mutable_last() =
        point_named(last.name().empty() ? disk->name() : last.name(), last.identity());
  }
  co_return plan;
}

Task<> add_job(manager::Context& context, pb::BackupJob job) {
  const LayerId layer = job.layer();
  return edit_job(context, layer,
                  [job = std::move(job)](const auto& found) { return found.value_or(job); });
}

Task<> change_job(manager::Context& context, LayerId layer,
                  std::function<void(pb::BackupJob&)> change) {
  return edit_job(context, layer, [change = std::move(change)](std::optional<pb::BackupJob> job) {
    if (job) change(*job);
    return job;
  });
}

Task<> drop_job(manager::Context& context, LayerId layer) {
  return edit_job(context, layer, [](const auto& /*found*/) { return std::nullopt; });
}

Task<> finish_job(manager::Context& context, pb::BackupJob job, pb::BackupOrder order,
                  pb::BackupReport report) {
  pb::DiskBackup made;
  made.set_disk(job.disk());
  made.set_name(order.point().name().disk());
  made.set_snapshot(job.snapshot());
  made.set_layer(job.layer());
  made.set_identity(order.point().name().identity());
  made.set_number(order.snapshot().number());
  made.set_created(job.created());
  made.set_finished(context.env().unix_seconds());
  made.set_owns_snapshot(job.owns_snapshot());
  made.set_image_layer(order.snapshot().origin().layer());
  made.set_image_name(report.image().disk());
  made.set_image_identity(report.image().identity());
  co_await converge(context, [&] { return try_finish(context, made); });
}

}  // namespace millpond::offsite
