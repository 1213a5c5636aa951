// Reports on disks and snapshots. Their sizes may be of a later revision than the rest.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/disk_pages.h"
#include "manager/commands/lookup.h"
#include "protocol/admin/backups.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/tenants.h"
#include "storage/cleaner/usage.h"

namespace millpond::manager {
namespace {

// What removing each would free. Maps are read for it, so while nodes are down it stays unknown.
Task<std::optional<std::vector<uint64_t>>> exclusive_bytes(Context& context,
                                                           std::vector<LayerId> layers,
                                                           Time since) {
  auto bytes = co_await attempt(context.cleaner.usage().exclusive_bytes(std::move(layers), since));
  co_return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

Task<cleaner::DiskUsage> usage_of(Context& context, DiskId disk, Time since) {
  co_return (co_await context.cleaner.usage().of_disks({disk}, since)).front();
}

pb::DiskInfo describe(const pb::Disk& disk, const cleaner::DiskUsage& usage) {
  pb::DiskInfo info;
  info.set_name(disk.name());
  info.set_id(disk.id());
  info.set_incarnation(disk.intent());
  info.set_size(disk.size());
  info.set_parent(disk.origin());
  info.set_owner(disk.owner());
  info.set_created(disk.created());
  if (disk.has_limits()) *info.mutable_limits() = disk.limits();
  *info.mutable_labels() = disk.labels();
  info.set_is_protected(disk.is_protected());
  info.set_resets_on_stop(disk.on_stop().reset());
  info.set_next_image(disk.on_stop().next_image().path());
  if (disk.has_standby()) *info.mutable_standby() = disk.standby();
  info.set_loss(disk.loss());
  info.set_doubtful(disk.doubtful_term() != 0);
  const pb::Migration& migration = disk.migration();
  if (meta::find_destination(disk, migration.id()) != nullptr)
    info.set_migrating_to(migration.to());
  for (const pb::Attachment& attachment : disk.attachments()) {
    (*info.add_clients()->mutable_attachment() = attachment)
        .set_state(meta::state_of(disk, attachment));
  }
  info.set_used_bytes(usage.bytes);
  info.set_snapshots(usage.snapshots.size());
  return info;
}

Task<bool> names_a_snapshot(meta::Reader& reader, meta::Path path) {
  const auto ref = co_await reader.get(meta::disk_names() / path.disk);
  if (!ref) co_return false;
  co_return (co_await reader.get(meta::snapshots(ref->record.disk()) / path.snapshot)).has_value();
}

// Brings disks' parents up to date. A parent never names a snapshot other than the disk's own.
class Parents {
 public:
  explicit Parents(meta::Reader& reader) : reader_(reader) {}

  Task<> update(pb::DiskInfo& disk, std::optional<SeenSnapshot> origin) {
    const std::string stored = std::exchange(*disk.mutable_parent(), origin ? origin->path : "");
    if (stored.empty() || !disk.parent().empty()) co_return;
    const meta::Path names = names_in_origin(stored);
    const std::string former = names.disk + "@" + names.snapshot;
    disk.set_removed_parent(former);
    if (!reused_.contains(former)) {
      const bool reused = co_await names_a_snapshot(reader_, names);
      reused_[former] = reused;
    }
    if (!reused_[former]) disk.set_parent(former);
  }

 private:
  meta::Reader& reader_;
  absl::flat_hash_map<std::string, bool> reused_;  // by a removed snapshot's name
};

Task<bool> has_any_backup(meta::Reader& reader) {
  pb::ReadRequest request;
  (*request.add_ranges() = meta::prefix_range(meta::last_backups().text)).set_limit(1);
  co_return !(co_await reader.read(std::move(request))).results(0).entries().empty();
}

void set_lag(pb::DiskInfo& info, const pb::Disk& disk,
             const std::optional<meta::Versioned<pb::DiskBackup>>& backup, int64_t now) {
  int64_t time = backup ? meta::restore_point_time(backup->record) : 0;
  if (disk.has_standby()) time = disk.standby().created();
  info.set_restore_point_time(time);
  if (time != 0) info.set_lag_seconds(std::max<int64_t>(now - time, 0));
}

// Drops the clients that have exited. Unless `ask`, all are taken to be running.
Task<> locate_clients(Context& context, std::vector<pb::DiskInfo*> disks, bool ask) {
  pb::ClientsQuery query;
  for (const pb::DiskInfo* disk : disks) {
    for (const pb::ClientInfo& client : disk->clients()) {
      pb::ClientsQuery::Entry& entry = *query.add_entries();
      entry.set_disk(disk->id());
      *entry.mutable_client() = client.attachment().client();
    }
  }
  std::vector<ProbeResult> probe_results(query.entries_size());
  if (ask) probe_results = co_await find_clients(context, std::move(query));
  auto next = probe_results.begin();
  for (pb::DiskInfo* disk : disks) {
    for (pb::ClientInfo client : std::exchange(*disk->mutable_clients(), {})) {
      const ProbeResult probe_result = *next++;
      if (probe_result == pb::Whereabouts::GONE) {
        if (client.attachment().state() == pb::Attachment::NEXT) disk->clear_migrating_to();
        continue;
      }
      if (probe_result) client.set_connected(probe_result == pb::Whereabouts::CONNECTED);
      *disk->add_clients() = std::move(client);
    }
  }
}

using Snapshots = std::vector<meta::Versioned<pb::Snapshot>>;

// Dates come from several clocks, so they place only the snapshots that have no number.
Snapshots oldest_first(Snapshots snapshots) {
  const auto number = [](const auto& each) { return each.record.number(); };
  const auto date = [](const auto& each) {
    return std::pair(each.record.created(), each.revision);
  };
  std::ranges::sort(snapshots, {},
                    [&](const auto& each) { return std::pair(number(each), date(each)); });
  const auto first_numbered = std::ranges::upper_bound(snapshots, 0U, {}, number);
  auto dated = snapshots.begin();
  Snapshots ordered;
  for (auto each = first_numbered; each != snapshots.end(); ++each) {
    while (dated != first_numbered && date(*dated) < date(*each)) ordered.push_back(*dated++);
    ordered.push_back(*each);
  }
  ordered.insert(ordered.end(), dated, first_numbered);
  return ordered;
}

}  // namespace

Task<pb::DiskList> list_disks(Context& context, pb::ListDisksRequest request) {
  const Time began = context.env().now();
  meta::Reader reader(context.meta);
  request.set_prefix(meta::full_image_name(meta::kDefaultTenantName, request.prefix()));
  const DiskPage page = co_await read_disk_page(reader, request);
  if (page.disks.empty() && !request.tenant().empty()) {
    co_await meta::find_tenant(reader, request.tenant());
  }
  std::vector<DiskId> ids;
  std::ranges::transform(page.disks, back_inserter(ids), &pb::Disk::id);
  std::vector<cleaner::DiskUsage> usage(ids.size());
  if (!request.brief()) usage = co_await context.cleaner.usage().of_disks(std::move(ids), began);
  Origins origins = co_await find_origins(context.env(), reader, page.disks);
  std::vector<meta::Key<pb::DiskBackup>> keys;
  keys.reserve(page.disks.size());
  for (const pb::Disk& disk : page.disks) keys.push_back(meta::last_backups() / disk.id());
  std::vector<std::optional<meta::Versioned<pb::DiskBackup>>> backups(keys.size());
  if (!request.brief() && co_await has_any_backup(reader))
    backups = co_await reader.get_all(std::move(keys));
  pb::DiskList list;
  list.set_more(page.more);
  Parents parents(reader);
  for (size_t i = 0; i < page.disks.size(); ++i) {
    pb::DiskInfo& info = *list.add_disks();
    info = describe(page.disks[i], usage[i]);
    set_lag(info, page.disks[i], backups[i], context.env().unix_seconds());
    co_await parents.update(info, origins[page.disks[i].origin_layer()]);
  }
  auto& disks = *list.mutable_disks();
  co_await locate_clients(context, {disks.pointer_begin(), disks.pointer_end()}, true);
  co_return list;
}

Task<pb::DiskInfo> disk_info(Context& context, pb::DiskInfoRequest request) {
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await meta::find_disk(reader, request.name())).record;
  const Time found = context.env().now();
  cleaner::DiskUsage usage;
  if (!request.brief()) usage = co_await usage_of(context, disk.id(), found);
  pb::DiskInfo info = describe(disk, usage);
  if (!request.brief()) {
    const auto backup = co_await reader.get(meta::last_backups() / disk.id());
    set_lag(info, disk, backup, context.env().unix_seconds());
  }
  co_await locate_clients(context, {&info}, !request.brief());
  Parents parents(reader);
  co_await parents.update(info, co_await find_origin(reader, disk));
  if (request.freed()) {
    const auto freed = co_await exclusive_bytes(context, {disk.layer()}, found);
    if (freed) info.set_exclusive_bytes(freed->front());
  }
  co_return info;
}

Task<pb::SnapshotList> list_snapshots(Context& context, pb::DiskInfoRequest request) {
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await meta::find_disk(reader, request.name())).record;
  const auto snapshots = oldest_first(co_await reader.list(meta::snapshots(disk.id())));
  if (snapshots.empty()) co_return {};

  std::vector<LayerId> layers;
  layers.reserve(snapshots.size());
  for (const auto& snapshot : snapshots) layers.push_back(snapshot.record.layer());
  const Time found = context.env().now();
  cleaner::DiskUsage usage;
  if (!request.brief()) usage = co_await usage_of(context, disk.id(), found);
  const auto freed =
      request.freed() ? co_await exclusive_bytes(context, layers, found) : std::nullopt;

  std::vector<meta::Key<pb::Protection>> keys;
  keys.reserve(layers.size());
  for (const LayerId layer : layers) keys.push_back(meta::protections() / layer);
  const auto protections = co_await reader.get_all(std::move(keys));

  pb::SnapshotList list;
  for (const auto& [snapshot, revision] : snapshots) {
    pb::SnapshotInfo& info = *list.add_snapshots();
    info.set_name(snapshot.name());
    info.set_size(snapshot.size());
    info.set_is_protected(protections[list.snapshots_size() - 1].has_value());
    // 0.9.0 pages by date, and a client may turn from one manager to another.
    if (context.overview.level() >= cluster::kRecordedFactsLevel)
      info.set_number(snapshot.number());
    info.set_identity(meta::identity_of(snapshot));
    info.set_created(snapshot.created());
    info.set_used_bytes(usage.snapshots[snapshot.layer()].bytes);
    info.set_clones(usage.snapshots[snapshot.layer()].clones);
    if (freed) info.set_exclusive_bytes((*freed)[list.snapshots_size() - 1]);
  }
  co_return list;
}

}  // namespace millpond::manager
