// Reports on disks and snapshots, each from one revision.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "manager/commands.h"

namespace millpond::manager {
namespace {

using Snapshots = std::vector<meta::Versioned<pb::Snapshot>>;
using LayerBytes = absl::flat_hash_map<LayerId, uint64_t>;

// Below this many, reading records by key beats listing all of their kind.
constexpr size_t kFewRecords = 2000;

Task<LayerBytes> measure(meta::Reader& reader, std::vector<LayerId> ids) {
  LayerBytes bytes;
  const auto note = [&](const pb::Layer& layer) {
    bytes[layer.id()] = layer.data_blocks() * kBlockBytes;
  };
  if (ids.size() > kFewRecords) {
    co_await reader.scan<pb::Layer>(meta::layers(), note);
    co_return bytes;
  }
  std::vector<meta::Key<pb::Layer>> keys;
  keys.reserve(ids.size());
  for (const LayerId id : ids) keys.push_back(meta::layers() / id);
  for (const auto& layer : co_await reader.get_all(std::move(keys))) {
    if (layer) note(layer->record);
  }
  co_return bytes;
}

// What removing each would free. Maps are read for it, so while nodes are down it stays unknown.
Task<std::optional<std::vector<uint64_t>>> exclusive_bytes(Context& context,
                                                           std::vector<LayerId> layers) {
  auto bytes = co_await attempt(with_timeout(context.env(), kOperatorPatience,
                                             context.cleaner.exclusive_bytes(std::move(layers))));
  co_return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

pb::DiskInfo describe(const pb::Disk& disk) {
  pb::DiskInfo info;
  info.set_name(disk.name());
  info.set_id(disk.id());
  info.set_size(disk.size());
  info.set_parent(disk.origin());
  info.set_owner(disk.owner());
  info.set_created(disk.created());
  if (disk.has_limits()) *info.mutable_limits() = disk.limits();
  info.set_loss(disk.loss());
  *info.mutable_barred() = disk.barred();
  return info;
}

// Disks, and the layers whose bytes count as theirs.
struct Listing {
  pb::DiskList list;
  std::vector<LayerId> layers;  // the disks' own in their order, then their snapshots'

  void add(const pb::Disk& disk) {
    *list.add_disks() = describe(disk);
    layers.push_back(disk.layer());
  }
};

Task<pb::DiskList> finish(meta::Reader& reader, Listing listing, meta::Prefix<pb::Snapshot> among) {
  auto& disks = *listing.list.mutable_disks();
  absl::flat_hash_map<DiskId, pb::DiskInfo*> by_id;
  std::vector<pb::DiskInfo*> holders;
  for (pb::DiskInfo& disk : disks) holders.push_back(by_id[disk.id()] = &disk);
  co_await reader.scan<pb::Snapshot>(std::move(among), [&](const pb::Snapshot& snapshot) {
    const auto disk = by_id.find(snapshot.disk());
    if (disk == by_id.end()) return;
    disk->second->set_snapshots(disk->second->snapshots() + 1);
    holders.push_back(disk->second);
    listing.layers.push_back(snapshot.layer());
  });
  LayerBytes bytes = co_await measure(reader, listing.layers);
  for (size_t i = 0; i < holders.size(); ++i) {
    holders[i]->set_used_bytes(holders[i]->used_bytes() + bytes[listing.layers[i]]);
  }
  std::sort(disks.pointer_begin(), disks.pointer_end(),
            [](const pb::DiskInfo* a, const pb::DiskInfo* b) { return a->name() < b->name(); });
  co_return std::move(listing.list);
}

}  // namespace

Task<pb::DiskList> list_disks(Context& context, pb::ListDisksRequest request) {
  meta::Reader reader(context.meta);
  Listing listing;
  co_await reader.scan<pb::Disk>(meta::disks(), [&](const pb::Disk& disk) {
    if (disk.name().starts_with(request.prefix())) listing.add(disk);
  });
  co_return co_await finish(reader, std::move(listing), meta::all_snapshots());
}

Task<pb::DiskInfo> disk_info(Context& context, pb::DiskInfoRequest request) {
  meta::check_name(request.name());
  meta::Reader reader(context.meta);
  const pb::Disk disk = (co_await meta::find_disk(reader, request.name())).record;
  Listing listing;
  listing.add(disk);
  pb::DiskInfo info =
      (co_await finish(reader, std::move(listing), meta::snapshots(disk.id()))).disks(0);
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
  Snapshots snapshots = co_await reader.list(meta::snapshots(disk.id()));
  if (snapshots.empty()) co_return {};
  std::ranges::sort(snapshots, {}, &meta::Versioned<pb::Snapshot>::revision);

  std::vector<LayerId> layers;
  for (const auto& snapshot : snapshots) layers.push_back(snapshot.record.layer());
  LayerBytes bytes = co_await measure(reader, layers);
  const auto freed = request.freed() ? co_await exclusive_bytes(context, layers) : std::nullopt;
  absl::flat_hash_map<LayerId, uint32_t> clones;
  co_await reader.scan<pb::Disk>(meta::disks(),
                                 [&](const pb::Disk& other) { ++clones[other.origin_layer()]; });

  pb::SnapshotList list;
  for (const auto& [snapshot, revision] : snapshots) {
    pb::SnapshotInfo& info = *list.add_snapshots();
    info.set_name(snapshot.name());
    info.set_size(snapshot.size());
    info.set_created(snapshot.created());
    info.set_used_bytes(bytes[snapshot.layer()]);
    info.set_clones(clones[snapshot.layer()]);
    if (freed) info.set_exclusive_bytes((*freed)[list.snapshots_size() - 1]);
  }
  co_return list;
}

}  // namespace millpond::manager
