// New disks, empty or cloned.
#include <algorithm>

#include "manager/commands/commands.h"
#include "runtime/base/pieces.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kMaxClones = 100'000;
// A disk is three puts, and an erase if its name has former clients. The commit's ticket takes one.
constexpr size_t kDisksPerCommit = (meta::kMaxOperations - 1) / 4;
constexpr size_t kParallelCommits = 16;

// What the new disks have in common.
struct Mould {
  pb::Disk disk;
  std::optional<pb::Layer> parent;
  meta::Versioned<pb::Snapshot> snapshot;  // that names `parent`
};

// Those of `names` that this command has not made yet. Throws kExists if another has one.
Task<std::vector<std::string>> still_missing(meta::Reader& reader, uint64_t intent,
                                             std::vector<std::string> names) {
  std::vector<meta::Key<pb::DiskRef>> keys;
  keys.reserve(names.size());
  for (const std::string& name : names) keys.push_back(meta::disk_names() / name);
  const auto refs = co_await reader.get_all(std::move(keys));
  std::vector<std::string> missing;
  std::vector<meta::Key<pb::Disk>> taken;
  for (size_t i = 0; i < names.size(); ++i) {
    if (refs[i]) {
      taken.push_back(meta::disks() / refs[i]->record.disk());
    } else {
      missing.push_back(std::move(names[i]));
    }
  }
  for (const auto& disk : co_await reader.get_all(std::move(taken))) {
    if (disk && (intent == 0 || disk->record.intent() != intent)) {
      throw meta::disk_exists(disk->record.name());
    }
  }
  co_return missing;
}

Task<bool> commit_disks(meta::Client client, const Mould& mould,
                        std::span<const std::string> names) {
  std::vector<meta::Key<pb::FormerClients>> keys;
  for (const std::string& name : names) keys.push_back(meta::former_clients() / name);
  meta::Reader reader(client);
  const auto formers = co_await reader.get_all(std::move(keys));
  meta::Transaction transaction(client);
  if (mould.parent) {
    const pb::Snapshot& snapshot = mould.snapshot.record;
    transaction.expect(meta::snapshots(snapshot.disk()) / snapshot.name(), mould.snapshot.revision);
  }
  for (auto former = formers.begin(); const std::string& name : names) {
    pb::Disk disk = mould.disk;
    disk.set_id(meta::new_id(client.env));
    disk.set_name(name);
    disk.set_created(client.env.unix_seconds());
    const pb::Layer layer =
        meta::new_layer(client.env, disk.id(), mould.parent ? &*mould.parent : nullptr);
    disk.set_layer(layer.id());
    meta::take_name(transaction, disk, *former++);
    transaction.put(meta::disks() / disk.id(), disk);
    transaction.put(meta::layers() / layer.id(), layer);
    if (disk.made_temporary()) meta::mark_temporary(transaction, disk.intent(), disk);
  }
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> make_disks(Context& context, Mould mould, std::optional<meta::Path> origin,
                      const std::vector<std::string>& names, bool& begun) {
  meta::Reader reader(context.meta);
  const auto missing = co_await still_missing(reader, mould.disk.intent(), names);
  if (missing.empty()) co_return true;
  if (origin) {
    const auto source = co_await meta::find_disk(reader, origin->disk);
    mould.snapshot = co_await meta::find_snapshot(reader, source.record, origin->snapshot);
    mould.parent = (co_await read_layer(reader, mould.snapshot.record.layer())).record;
    mould.disk.set_size(mould.snapshot.record.size());
    mould.disk.set_origin_layer(mould.parent->id());
    mould.disk.set_origin_disk(source.record.id());
  }
  std::vector<Task<bool>> commits;
  for (const auto names : in_pieces(missing, kDisksPerCommit)) {
    commits.push_back(commit_disks(context.meta, mould, names));
  }
  const auto applied = co_await gather(context.env(), std::move(commits), kParallelCommits);
  if (std::ranges::count(applied, true) != 0) begun = true;
  co_return std::ranges::count(applied, false) == 0;
}

}  // namespace

Task<pb::AdminDone> create_disk(Context& context, pb::CreateDiskRequest request) {
  meta::check_name(request.name());
  meta::check_size(request.size());
  Mould mould;
  mould.disk.set_made_temporary(request.temporary());
  mould.disk.set_size(request.size());
  mould.disk.set_intent(request.intent().id());
  const std::vector names{request.name()};
  co_await converge(
      context, [&](bool& begun) { return make_disks(context, mould, std::nullopt, names, begun); });
  co_return {};
}

Task<pb::CloneReply> clone(Context& context, pb::CloneRequest request) {
  const meta::Path origin = parse_snapshot_path(request.snapshot());
  if (request.count() > kMaxClones) {
    throw Error(Code::kInvalid, "one command makes at most {} clones", kMaxClones);
  }
  if (request.temporary() && request.count() != 0) {
    throw Error(Code::kInvalid, "one command makes only one temporary disk");
  }
  std::vector<std::string> names;
  if (request.count() == 0) names.push_back(request.name());
  for (uint32_t i = 1; i <= request.count(); ++i) {
    names.push_back(fmt::format("{}-{:04}", request.name(), i));
  }
  meta::check_name(request.name());
  meta::check_name(names.back());

  Mould mould;
  mould.disk.set_made_temporary(request.temporary());
  mould.disk.set_origin(request.snapshot());
  mould.disk.set_intent(request.intent().id());
  co_await converge(context,
                    [&](bool& begun) { return make_disks(context, mould, origin, names, begun); });
  pb::CloneReply reply;
  reply.mutable_names()->Assign(names.begin(), names.end());
  co_return reply;
}

}  // namespace millpond::manager
