#include "manager/commands/lookup.h"

#include "protocol/meta/lifecycle.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {

Task<std::vector<Result<pb::Disk>>> resolve_all(Context& context, pb::Intent intent,
                                                std::vector<std::string> names) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent, intent.revision());
  std::vector<Result<pb::Disk>> disks(names.size());
  std::vector<size_t> named;
  std::vector<meta::Key<pb::DiskRef>> name_keys;
  for (size_t i = 0; i < names.size(); ++i) {
    try {
      names[i] = meta::parse_full_name(names[i]);
      named.push_back(i);
      name_keys.push_back(meta::disk_names() / names[i]);
    } catch (const Error& error) {
      disks[i] = std::unexpected(error);
    }
  }
  std::vector<meta::Key<pb::Disk>> disk_keys;
  for (const auto& ref : co_await reader.get_all(std::move(name_keys))) {
    disk_keys.push_back(meta::disks() / (ref ? ref->record.disk() : 0));
  }
  auto records = co_await reader.get_all(std::move(disk_keys));
  for (size_t i = 0; i < named.size(); ++i) {
    if (records[i]) {
      disks[named[i]] = std::move(records[i]->record);
    } else {
      disks[named[i]] = std::unexpected(meta::no_such_disk(names[named[i]]));
    }
  }
  co_return disks;
}

Task<pb::Disk> resolve(Context& context, pb::Intent intent, std::string name) {
  co_return unwrap((co_await resolve_all(context, std::move(intent), {std::move(name)})).front());
}

Task<meta::Versioned<pb::Disk>> reread(meta::Reader& reader, pb::Disk disk) {
  auto present = co_await reader.get(meta::disks() / disk.id());
  if (!present || meta::is_gone(present->record)) throw meta::no_such_disk(disk.name());
  co_return std::move(*present);
}

Task<SeenSnapshot> resolve_snapshot(Context& context, pb::Intent intent, std::string text) {
  const meta::Path path = parse_snapshot_path(text);
  meta::Reader reader(context.meta, meta::Urgency::kNormal, intent.revision());
  const auto disk = co_await meta::find_disk(reader, path.disk);
  const auto snapshot = co_await meta::find_snapshot(reader, disk.record, path.snapshot);
  co_return SeenSnapshot{path.disk + "@" + path.snapshot, snapshot.record, disk.record.limits()};
}

Task<Result<SeenSnapshot>> look_for_snapshot(Context& context, pb::Intent intent,
                                             std::string path) {
  Result<SeenSnapshot> target =
      co_await attempt(resolve_snapshot(context, std::move(intent), std::move(path)));
  const Code code = target ? Code::kNotFound : target.error().code();
  if (code != Code::kNotFound && code != Code::kInvalid) throw Error(target.error());
  co_return target;
}

Task<std::optional<SeenSnapshot>> find_snapshot_of_layer(meta::Reader& reader, DiskId disk,
                                                         LayerId layer) {
  const auto holder = co_await reader.get(meta::disks() / disk);
  if (!holder || meta::is_gone(holder->record)) co_return std::nullopt;
  for (const auto& [snapshot, revision] : co_await reader.list(meta::snapshots(disk))) {
    if (snapshot.layer() != layer) continue;
    co_return SeenSnapshot{holder->record.name() + "@" + snapshot.name(), snapshot};
  }
  co_return std::nullopt;
}

meta::Key<pb::Snapshot> key_of(const pb::Snapshot& snapshot) {
  return meta::snapshots(snapshot.disk()) / snapshot.name();
}

Task<std::optional<Revision>> revision_of(meta::Reader& reader, pb::Snapshot snapshot) {
  const auto present = co_await reader.get(key_of(snapshot));
  if (!present || present->record.layer() != snapshot.layer()) co_return std::nullopt;
  co_return present->revision;
}

Task<> expect_snapshot(meta::Reader& reader, meta::Transaction& transaction, SeenSnapshot seen) {
  const std::optional<Revision> revision = co_await revision_of(reader, seen.snapshot);
  if (!revision) throw Error(Code::kNotFound, "the snapshot {} has been removed", seen.path);
  transaction.expect(key_of(seen.snapshot), *revision);
}

bool is_made_by(const pb::Disk& disk, std::string_view name, uint64_t intent) {
  return disk.intent() == intent && disk.name() == name;
}

void require_made_by(const pb::Disk& disk, std::string_view name, uint64_t intent) {
  if (intent == 0 || is_made_by(disk, name, intent)) return;
  throw Error(Code::kNotFound, "{} is no longer the disk that this command made", name);
}

Task<meta::Versioned<pb::Layer>> read_layer(meta::Reader& reader, LayerId layer) {
  auto record = co_await reader.get(meta::layers() / layer);
  if (!record) throw Error(Code::kDamaged, "the record of layer {:016x} is missing", layer);
  co_return std::move(*record);
}

meta::Path names_in_origin(std::string_view origin) {
  // 0.9.0 could store "DISK (in the trash)@SNAPSHOT".
  return {.disk = std::string(origin.substr(0, origin.find_first_of(" @"))),
          .snapshot = std::string(origin.substr(origin.find('@') + 1))};
}

Task<std::optional<SeenSnapshot>> find_origin(meta::Reader& reader, pb::Disk disk) {
  if (disk.origin().empty()) co_return std::nullopt;
  std::optional<pb::Snapshot> found;
  const auto consider = [&](const pb::Snapshot& snapshot) {
    if (snapshot.layer() == disk.origin_layer()) found = snapshot;
  };
  const meta::Path then = names_in_origin(disk.origin());
  DiskId id = disk.origin_disk();
  if (id == 0) {
    if (const auto ref = co_await reader.get(meta::disk_names() / then.disk))
      id = ref->record.disk();
  }
  if (const auto snapshot = co_await reader.get(meta::snapshots(id) / then.snapshot)) {
    consider(snapshot->record);
  }
  // Only a scan tells whether the image of a clone made by 0.1.0 was renamed or removed.
  if (!found && disk.origin_disk() == 0) {
    co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), consider);
  }
  if (!found) co_return std::nullopt;
  const auto holder = co_await reader.get(meta::disks() / found->disk());
  if (!holder) co_return std::nullopt;
  const pb::Disk& image = holder->record;
  co_return SeenSnapshot{meta::is_gone(image) ? "" : image.name() + "@" + found->name(), *found};
}

Task<Origins> find_origins(Env& env, meta::Reader& reader, std::span<const pb::Disk> disks) {
  constexpr size_t kOriginsAtOnce = 64;
  std::map<LayerId, const pb::Disk*> clones;
  for (const pb::Disk& disk : disks) clones.emplace(disk.origin_layer(), &disk);
  std::vector<Task<std::optional<SeenSnapshot>>> reads;
  reads.reserve(clones.size());
  for (const auto& [layer, clone] : clones) reads.push_back(find_origin(reader, *clone));
  const auto found = co_await gather(env, std::move(reads), kOriginsAtOnce);
  Origins origins;
  for (const auto& [layer, clone] : clones) origins.emplace(layer, found[origins.size()]);
  co_return origins;
}

Error no_such_member(std::string_view role, std::string_view name) {
  return {Code::kNotFound, "there is no {} named {}; `millpond status` lists them", role, name};
}

meta::Path parse_snapshot_path(std::string_view text) {
  meta::Path path = meta::parse_path(text);
  if (path.snapshot.empty()) {
    throw Error(Code::kInvalid, "{0} names no snapshot: write {0}@SNAPSHOT", text);
  }
  return path;
}

Task<bool> has_taken(meta::Reader& reader, uint64_t intent, pb::Disk disk, std::string snapshot) {
  const auto entries = co_await reader.get_entries(
      {meta::receipt(intent).text, (meta::snapshots(disk.id()) / snapshot).text});
  if (entries[0]) co_return true;
  if (!entries[1]) co_return false;
  // The snapshot outlasts its receipt.
  pb::Snapshot existing;
  meta::decode_value(*entries[1], existing);
  if (intent != 0 && existing.intent() == intent) co_return true;
  throw Error(Code::kExists, "the snapshot {}@{} exists; remove it, or choose another name",
              disk.name(), snapshot);
}

}  // namespace millpond::manager
