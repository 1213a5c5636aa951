// Reports on disks and snapshots, each from one revision.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "protocol/meta/migration.h"

namespace millpond::manager {
namespace {

// How much of the pool counts as each disk's and each snapshot's.
class Usage {
 public:
  static Task<Usage> read(meta::Reader& reader) {
    Usage usage;
    co_await reader.scan<pb::Layer>(meta::layers(), [&](const pb::Layer& record) {
      ++usage.layers_[record.parent()].children;
      Layer& layer = usage.layers_[record.id()];
      layer.parent = record.parent();
      layer.bytes = record.data_blocks() * kBlockBytes;
    });
    co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), [&](const pb::Snapshot& snapshot) {
      usage.layers_[snapshot.layer()].named = true;
      usage.snapshots_[snapshot.disk()].push_back(snapshot.layer());
    });
    co_return usage;
  }

  // With the nameless ancestors that are going to be merged into it.
  uint64_t bytes_of(LayerId id) const {
    uint64_t bytes = 0;
    for (auto at = layers_.find(id); at != layers_.end() && at->first != 0;) {
      bytes += at->second.bytes;
      at = layers_.find(at->second.parent);
      if (at != layers_.end() && (at->second.named || at->second.children != 1)) break;
    }
    return bytes;
  }

  std::span<const LayerId> snapshots_of(DiskId disk) const {
    const auto found = snapshots_.find(disk);
    return found == snapshots_.end() ? std::span<const LayerId>() : found->second;
  }

 private:
  struct Layer {
    LayerId parent = 0;
    uint64_t bytes = 0;
    uint32_t children = 0;
    bool named = false;
  };

  absl::flat_hash_map<LayerId, Layer> layers_;
  absl::flat_hash_map<DiskId, std::vector<LayerId>> snapshots_;
};

// What removing each would free. Maps are read for it, so while nodes are down it stays unknown.
Task<std::optional<std::vector<uint64_t>>> exclusive_bytes(Context& context,
                                                           std::vector<LayerId> layers) {
  auto bytes = co_await attempt(with_timeout(context.env(), kOperatorPatience,
                                             context.cleaner.exclusive_bytes(std::move(layers))));
  co_return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

pb::DiskInfo describe(const pb::Disk& disk, const Usage& usage, int64_t now) {
  pb::DiskInfo info;
  info.set_name(disk.name());
  info.set_id(disk.id());
  info.set_incarnation(disk.intent());
  info.set_size(disk.size());
  info.set_parent(disk.origin());
  info.set_owner(disk.owner());
  info.set_created(disk.created());
  if (disk.has_limits()) *info.mutable_limits() = disk.limits();
  info.set_loss(disk.loss());
  info.set_doubtful(disk.doubtful_term() != 0);
  const pb::Migration& migration = disk.migration();
  if (migration.for_attachment() || meta::find_next(disk) != nullptr ||
      meta::awaits_client_by_name(disk, now)) {
    info.set_migrating_to(migration.to());
  }
  for (const pb::Attachment& attachment : disk.attachments()) {
    (*info.add_clients()->mutable_attachment() = attachment)
        .set_state(meta::state_of(disk, attachment));
  }
  uint64_t used = usage.bytes_of(disk.layer());
  for (const LayerId layer : usage.snapshots_of(disk.id())) used += usage.bytes_of(layer);
  info.set_used_bytes(used);
  info.set_snapshots(usage.snapshots_of(disk.id()).size());
  return info;
}

Task<bool> names_a_snapshot(meta::Reader& reader, std::string text) {
  const meta::Path path = meta::parse_path(text);
  const auto ref = co_await reader.get(meta::disk_names() / path.disk);
  if (!ref) co_return false;
  co_return (co_await reader.get(meta::snapshots(ref->record.disk()) / path.snapshot)).has_value();
}

// Brings disks' parents up to date. A parent never names a snapshot other than the disk's own.
class Parents {
 public:
  explicit Parents(meta::Reader& reader) : reader_(reader) {}

  // `present` is the name that its snapshot has now, or empty.
  Task<> update(pb::DiskInfo& disk, std::string present) {
    const std::string former = std::exchange(*disk.mutable_parent(), present);
    if (former.empty() || !present.empty()) co_return;
    disk.set_removed_parent(former);
    if (!reused_.contains(former)) {
      const bool reused = co_await names_a_snapshot(reader_, former);
      reused_[former] = reused;
    }
    if (!reused_[former]) disk.set_parent(former);
  }

 private:
  meta::Reader& reader_;
  absl::flat_hash_map<std::string, bool> reused_;  // by a removed snapshot's name
};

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
  std::vector<Sighting> sightings(query.entries_size());
  if (ask) sightings = co_await find_clients(context, std::move(query));
  auto next = sightings.begin();
  for (pb::DiskInfo* disk : disks) {
    for (pb::ClientInfo client : std::exchange(*disk->mutable_clients(), {})) {
      const Sighting sighting = *next++;
      if (sighting == pb::Whereabouts::GONE) {
        if (client.attachment().state() == pb::Attachment::NEXT) disk->clear_migrating_to();
        continue;
      }
      if (sighting) client.set_connected(sighting == pb::Whereabouts::CONNECTED);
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
  meta::Reader reader(context.meta);
  const Usage usage = co_await Usage::read(reader);
  pb::DiskList list;
  std::vector<LayerId> origins;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (disk.removed() || !disk.name().starts_with(request.prefix())) return;
    *list.add_disks() = describe(disk, usage, context.env().unix_seconds());
    origins.push_back(disk.origin_layer());
  });
  auto paths = co_await snapshot_paths(reader, {origins.begin(), origins.end()});
  Parents parents(reader);
  for (int i = 0; i < list.disks_size(); ++i) {
    co_await parents.update(*list.mutable_disks(i), paths[origins[i]]);
  }
  std::sort(list.mutable_disks()->pointer_begin(), list.mutable_disks()->pointer_end(),
            [](const pb::DiskInfo* a, const pb::DiskInfo* b) { return a->name() < b->name(); });
  auto& disks = *list.mutable_disks();
  co_await locate_clients(context, {disks.pointer_begin(), disks.pointer_end()}, true);
  co_return list;
}

Task<pb::DiskInfo> disk_info(Context& context, pb::DiskInfoRequest request) {
  meta::check_name(request.name());
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await meta::find_disk(reader, request.name())).record;
  Usage usage;
  if (!request.brief()) usage = co_await Usage::read(reader);
  pb::DiskInfo info = describe(disk, usage, context.env().unix_seconds());
  co_await locate_clients(context, {&info}, !request.brief());
  Parents parents(reader);
  co_await parents.update(info, co_await present_origin(reader, disk));
  if (request.freed()) {
    const auto freed = co_await exclusive_bytes(context, {disk.layer()});
    if (freed) info.set_exclusive_bytes(freed->front());
  }
  co_return info;
}

Task<pb::SnapshotList> list_snapshots(Context& context, pb::DiskInfoRequest request) {
  meta::check_name(request.name());
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await meta::find_disk(reader, request.name())).record;
  const auto snapshots = oldest_first(co_await reader.list(meta::snapshots(disk.id())));
  if (snapshots.empty()) co_return {};

  std::vector<LayerId> layers;
  layers.reserve(snapshots.size());
  for (const auto& snapshot : snapshots) layers.push_back(snapshot.record.layer());
  Usage usage;
  absl::flat_hash_map<LayerId, uint32_t> clones;
  if (!request.brief()) {
    usage = co_await Usage::read(reader);
    co_await reader.scan<pb::Disk>(meta::disks(),
                                   [&](const pb::Disk& other) { ++clones[other.origin_layer()]; });
  }
  const auto freed = request.freed() ? co_await exclusive_bytes(context, layers) : std::nullopt;

  pb::SnapshotList list;
  for (const auto& [snapshot, revision] : snapshots) {
    pb::SnapshotInfo& info = *list.add_snapshots();
    info.set_name(snapshot.name());
    info.set_size(snapshot.size());
    info.set_identity(meta::identity_of(snapshot));
    info.set_created(snapshot.created());
    info.set_used_bytes(usage.bytes_of(snapshot.layer()));
    info.set_clones(clones[snapshot.layer()]);
    if (freed) info.set_exclusive_bytes((*freed)[list.snapshots_size() - 1]);
  }
  co_return list;
}

}  // namespace millpond::manager
