// Taking snapshots, removing them, and going back to them.
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/offers.h"
#include "manager/commands/on_stop.h"
#include "manager/commands/orders.h"
#include "manager/commands/protection.h"
#include "manager/commands/quotas.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/standby.h"
#include "protocol/meta/stopped_vms.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr size_t kParallelCalls = 256;

using Target = SeenSnapshot;

using Targets = std::map<std::string, Result<Target>>;

// Before anything is changed, since only then may the client begin again at a later revision.
Task<Targets> resolve_snapshots(Context& context, pb::Intent intent, std::set<std::string> paths) {
  std::vector<Task<Result<Target>>> reads;
  reads.reserve(paths.size());
  for (const std::string& path : paths) reads.push_back(look_for_snapshot(context, intent, path));
  Targets targets;
  auto path = paths.begin();
  for (Result<Target>& target : co_await gather(context.env(), std::move(reads), kParallelCalls)) {
    targets.emplace(*path++, std::move(target));
  }
  co_return targets;
}

Task<bool> try_snapshot(Context& context, const pb::SnapshotRequest& request, pb::Disk seen,
                        std::string name) {
  const uint64_t intent = request.intent().id();
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  if (co_await has_taken(reader, intent, seen, name)) co_return true;
  auto [disk, revision] = co_await reread(reader, seen);
  if (!request.temporary()) context.require_room();
  const bool is_counted = !request.temporary() && co_await check_snapshot_quota(reader, disk);
  if (!disk.owner().empty()) {
    if (co_await rescue(context, disk)) co_return false;
    pb::SnapshotOrder order;
    order.set_disk(disk.id());
    order.set_name(name);
    order.set_intent(intent);
    order.set_temporary(request.temporary());
    if (is_counted) order.set_layer(disk.layer());
    limit_cut(context, disk.owner(), order);
    const Result<pb::Done> taken =
        co_await attempt(give_order(context, disk.owner(), control::kSnapshot, order));
    // The name may have been taken by another attempt at this command.
    if (!taken && taken.error().code() != Code::kExists) throw Error(taken.error());
    co_return taken.has_value();
  }
  check_cut_in_time(context);
  const meta::Versioned<pb::Layer> top = co_await read_layer(reader, disk.layer());
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  meta::add_snapshot(context.env(), transaction, disk, top.record, name,
                     meta::new_id(context.env()), intent);
  if (request.temporary()) meta::mark_temporary(transaction, intent, disk, name);
  finish_layer(transaction, top);
  transaction.expect(meta::disks() / disk.id(), revision);
  transaction.put(meta::disks() / disk.id(), disk);
  co_return (co_await transaction.commit()).has_value();
}

// Has `transaction` depend on the record that holds the layer's `whole_size`, and sets that if
// given a size. Until a snapshot is destaged, that is the record of its disk.
Task<uint64_t> whole_size_of(meta::Reader& reader, meta::Transaction& transaction,
                             meta::Versioned<pb::Layer> layer, std::optional<uint64_t> size = {}) {
  const auto use = [&](const auto& key, auto& holder, auto& marked) {
    transaction.expect(key, holder.revision);
    if (size) {
      marked.set_whole_size(*size);
      transaction.put(key, holder.record);
    }
    return marked.whole_size();
  };
  const LayerId id = layer.record.id();
  if (layer.record.disk() == 0) co_return use(meta::layers() / id, layer, layer.record);
  const meta::Key<pb::Disk> key = meta::disks() / layer.record.disk();
  auto filler = co_await reader.get(key);
  if (!filler) co_return 0;
  auto& cuts = *filler->record.mutable_cuts();
  const auto cut = std::ranges::find(cuts, id, &pb::Cut::layer);
  co_return cut == cuts.end() ? 0 : use(key, *filler, *cut);
}

// Whoever leaves a standby at a snapshot writes the disk's DiskBackup.
Task<> expect_no_standby_at(meta::Reader& reader, meta::Transaction& transaction,
                            pb::Snapshot snapshot) {
  const auto last = co_await reader.get(meta::last_backups() / snapshot.disk());
  transaction.expect(meta::last_backups() / snapshot.disk(), last ? last->revision : 0);
  const auto disk = co_await reader.get(meta::disks() / snapshot.disk());
  if (disk && disk->record.standby().snapshot() == snapshot.name()) {
    meta::refuse_standby(disk->record);
  }
}

// The mark of a temporary that another command removes is left to the reaper.
Task<bool> try_remove(Context& context, const Target& target, const pb::RemoveRequest& request,
                      bool has_clones) {
  const pb::Snapshot& snapshot = target.snapshot;
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(key_of(snapshot));
  if (!present || present->record.layer() != snapshot.layer()) co_return true;
  meta::Transaction transaction(context.meta);
  co_await expect_unprotected(reader, transaction, snapshot.layer(), target.path);
  co_await expect_no_standby_at(reader, transaction, snapshot);
  if (!request.force() && !co_await check_unread(context, reader, present->record, target.path))
    co_return false;
  transaction.expect(key_of(snapshot), present->revision);
  transaction.erase(key_of(snapshot));
  transaction.erase(meta::offers() / snapshot.layer());
  if (request.made_by() != 0) transaction.erase(meta::temporaries() / request.made_by());
  if (has_clones) {
    co_await whole_size_of(reader, transaction, co_await read_layer(reader, snapshot.layer()),
                           snapshot.size());
  }
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_count(Context& context, LayerId layer, Time since, int& clones) {
  clones = co_await context.count_clones(layer, since);
  co_return true;
}

Task<> remove_one(Context& context, Target target, const pb::RemoveRequest& request,
                  std::set<DiskId>& disks, Time began, pb::Outcome& outcome) {
  const uint64_t made_by = request.made_by();
  if (made_by != 0 && target.snapshot.intent() != made_by) {
    throw Error(Code::kNotFound, "{} is no longer the snapshot that this command made",
                target.path);
  }
  int clones = 0;
  const auto count = [&] { return try_count(context, target.snapshot.layer(), began, clones); };
  if (made_by == 0) co_await converge(context, count);
  co_await converge(context, [&] { return try_remove(context, target, request, clones > 0); });
  disks.insert(target.snapshot.disk());
  if (clones == 0) co_return;
  outcome.set_warning(fmt::format(
      "{} had {}. No data is lost. `disk reset` works until all have overwritten the same block, "
      "and then needs another snapshot, with --to",
      target.path, count_text(clones, "clone")));
}

Error origin_is_gone(const pb::Disk& disk) {
  return {
      Code::kNotFound,
      "disk {} was cloned from a snapshot {} that has been removed, and what no clone read of it "
      "may have been freed: name a snapshot for it with --to",
      disk.name(), disk.origin()};
}

// A disk's origin after its removal, as a snapshot of no disk. Throws unless it is whole, and makes
// the transaction depend on that.
Task<Target> expect_whole_origin(meta::Reader& reader, meta::Transaction& transaction,
                                 pb::Disk disk) {
  const auto layer = co_await reader.get(meta::layers() / disk.origin_layer());
  const uint64_t size = layer ? co_await whole_size_of(reader, transaction, *layer) : 0;
  if (size == 0) throw origin_is_gone(disk);
  Target target{disk.origin(), {}};
  target.snapshot.set_layer(disk.origin_layer());
  target.snapshot.set_size(size);
  co_return target;
}

// What a rollback may do unasked, since the snapshot is the disk's own past, and a reset may not.
void check_harmless(const pb::Disk& disk, const Target& target) {
  if (disk.origin().empty() && target.snapshot.disk() != disk.id()) {
    throw Error(Code::kInvalid,
                "disk {} is not a clone, so a reset would replace all of it with {}. To do that, "
                "add --force",
                disk.name(), target.path);
  }
  if (disk.size() > target.snapshot.size()) {
    throw Error(Code::kInvalid,
                "a reset to {} would shrink disk {} from {} to {} bytes. To do that, add --force",
                target.path, disk.name(), disk.size(), target.snapshot.size());
  }
}

// For a snapshot of an earlier release: whether the disk's origin is the nearest image below it.
Task<bool> lies_on_origin(meta::Reader& reader, const pb::Disk& disk, LayerId layer) {
  std::set<LayerId> between;
  for (; layer != disk.origin_layer();
       layer = (co_await read_layer(reader, layer)).record.parent()) {
    if (layer == 0) co_return false;
    between.insert(layer);
  }
  bool nearest = true;
  co_await reader.scan<pb::Snapshot>(meta::all_snapshots(), [&](const pb::Snapshot& snapshot) {
    if (snapshot.disk() != disk.id() && between.contains(snapshot.layer())) nearest = false;
  });
  co_return nearest;
}

enum class Repointing : uint8_t { kRollback, kReset, kForcedReset, kAtStop };

// Puts a new, empty layer on the snapshot, or else on the disk's removed origin. The old one is
// left to the cleaner.
Task<bool> try_repoint(Context& context, const pb::Disk& seen, std::optional<Target> to,
                       uint64_t intent, Repointing how, const std::string& token,
                       Discarding& discarding, bool& begun) {
  meta::Reader reader(context.meta);
  auto [disk, revision] = co_await reread(reader, seen);
  if (intent != 0 && disk.intent() == intent) co_return true;
  if (disk.intent() != seen.intent()) {
    if (how == Repointing::kAtStop) co_return true;
    throw Error(Code::kBusy, "another command rolled disk {} back meanwhile", disk.name());
  }
  meta::refuse_standby(disk);
  require_unprotected(disk);
  if (how == Repointing::kAtStop) require_still_stopped(disk, seen);
  meta::Transaction transaction(context.meta);
  if (to) {
    if (to->path.empty()) to->path = disk.origin();  // its image is in the trash
    if (to->snapshot.layer() != disk.origin_layer()) {
      co_await expect_offered(reader, transaction, *to, std::string(meta::tenant_of(disk.name())));
    }
    co_await expect_snapshot(reader, transaction, *to);
  } else {
    to = co_await expect_whole_origin(reader, transaction, disk);
  }
  if (how == Repointing::kAtStop) to->snapshot.set_size(std::max(to->snapshot.size(), disk.size()));
  const Target& target = *to;
  if (how == Repointing::kReset) check_harmless(disk, target);
  // Before any client is cut off. The charge itself must not wait for a host.
  co_await context.quotas->check_growth(reader, disk, target.snapshot.size());
  const bool force = how == Repointing::kForcedReset;
  const Clients forced = has_changed_hands(disk, seen) ? Clients::kSpare : Clients::kEnd;
  const Clients clients = force ? forced : Clients::kRefuse;
  refuse_if_waiting(context, disk);
  if (clients != Clients::kEnd || discarding.is_ready(disk)) {
    pb::UnusedOrder order;
    order.set_overtaken(force);
    const meta::AttachmentFilter ignored = force ? seen_in(seen) : nullptr;
    if (!co_await check_unused(context, reader, disk, order, ignored)) co_return false;
  }
  if (!discarding.is_ready(disk)) {
    if (co_await discarding.advance(context, disk, clients) && clients == Clients::kEnd)
      begun = true;
    co_return false;
  }
  co_await Discarding::discard(reader, transaction, disk);
  const pb::Layer parent = (co_await read_layer(reader, target.snapshot.layer())).record;
  const Quotas::Charge charge =
      co_await context.quotas->charge_growth(reader, transaction, disk, target.snapshot.size());
  const pb::Layer top = meta::new_layer(context.env(), disk, &parent);
  transaction.put(meta::layers() / top.id(), top);
  disk.set_layer(top.id());
  disk.set_size(target.snapshot.size());
  const std::optional<pb::Attachment> kept = renewal_of(disk, token);
  begin_incarnation(disk, intent);
  if (kept) meta::add_attachment(disk, *kept);
  if (target.snapshot.disk() == disk.id()) meta::roll_back_stops(disk, target.snapshot);
  co_await set_origin(reader, disk, target);
  if (disk.on_stop().next_image().layer() == parent.id())
    disk.mutable_on_stop()->clear_next_image();
  if (disk.on_stop().ByteSizeLong() == 0 || disk.origin().empty()) disk.clear_on_stop();
  transaction.expect(meta::disks() / disk.id(), revision);
  transaction.put(meta::disks() / disk.id(), disk);
  co_return (co_await transaction.commit()).has_value();
}

Task<> repoint(Context& context, pb::Disk seen, std::optional<Target> target, uint64_t intent,
               Repointing how, std::string token = {}) {
  Discarding discarding;
  co_await converge(context, [&](bool& begun) {
    return try_repoint(context, seen, target, intent, how, token, discarding, begun);
  });
}

// `origin` is as the command began. It may go at any moment.
Task<> reset_to_origin(Context& context, pb::Disk seen, std::optional<Target> origin,
                       uint64_t intent, Repointing how) {
  if (seen.origin().empty()) {
    throw Error(Code::kInvalid, "disk {} is not a clone: name a snapshot for it", seen.name());
  }
  if (origin) {
    Result<> done = co_await attempt(repoint(context, seen, origin, intent, how));
    if (done || done.error().code() != Code::kNotFound) co_return unwrap(std::move(done));
  }
  co_await repoint(context, seen, std::nullopt, intent, how);
}

Task<> reset_to_named(Context& context, const pb::ResetRequest& request, pb::Disk seen,
                      Result<Target> named, Repointing how) {
  const Target target = seen_by(seen.name(), request.snapshot(), std::move(named));
  if (target.snapshot.layer() != seen.origin_layer()) {
    co_await require_offered(context, request.intent(), target, seen.name());
  }
  co_await repoint(context, seen, target, request.intent().id(), how);
}

}  // namespace

Task<> set_origin(meta::Reader& reader, pb::Disk& disk, const Target& target) {
  const pb::Snapshot& snapshot = target.snapshot;
  if (snapshot.disk() == 0) co_return;
  pb::Origin origin = snapshot.origin();
  if (snapshot.disk() != disk.id()) {
    origin.set_path(target.path);
    origin.set_layer(snapshot.layer());
    origin.set_disk(snapshot.disk());
  } else if (!snapshot.has_origin() && disk.origin_layer() != 0 &&
             co_await lies_on_origin(reader, disk, snapshot.layer())) {
    co_return;
  }
  if (origin.path().empty()) co_return meta::forget_origin(disk);
  disk.set_origin(origin.path());
  disk.set_origin_layer(origin.layer());
  disk.set_origin_disk(origin.disk());
}

Task<pb::AdminDone> create_snapshot(Context& context, pb::SnapshotRequest request) {
  const meta::Path path = parse_snapshot_path(request.snapshot());
  const pb::Disk seen = co_await resolve(context, request.intent(), path.disk);
  co_await snapshot_resolved(context, std::move(request), seen, path.snapshot);
  co_return {};
}

Task<> snapshot_resolved(Context& context, pb::SnapshotRequest request, pb::Disk seen,
                         std::string name) {
  co_await converge(context, [&] { return try_snapshot(context, request, seen, name); });
}

Task<pb::Outcomes> remove_snapshots(Context& context, pb::RemoveRequest request) {
  const std::vector names = to_vector(request.names());
  const Targets targets =
      co_await resolve_snapshots(context, request.intent(), {names.begin(), names.end()});
  std::set<DiskId> disks;
  const Time began = context.env().now();
  const auto work = [&](size_t i, pb::Outcome& outcome) {
    return remove_one(context, unwrap(targets.at(names[i])), request, disks, began, outcome);
  };
  pb::Outcomes outcomes = co_await for_each_name(context, names, work);
  if (!disks.empty()) co_await end_exports_of_removed(context, *disks.begin());
  co_return outcomes;
}

// Any host may be exporting them. Word of one disk has it look at all that it exports.
Task<> end_exports_of_removed(Context& context, DiskId any) {
  const std::vector ids{any};
  std::vector<Task<>> nudges;
  for (const pb::Host* host : context.hosts.serving()) {
    nudges.push_back(context.hosts.nudge(host->name(), ids));
  }
  co_await run_all(context.env(), std::move(nudges), kParallelCalls);
}

Task<pb::AdminDone> rollback(Context& context, pb::SnapshotRequest request) {
  const Target target = co_await resolve_snapshot(context, request.intent(), request.snapshot());
  const meta::Path path = meta::parse_path(request.snapshot());
  const pb::Disk seen = co_await resolve(context, request.intent(), path.disk);
  co_await repoint(context, seen, target, request.intent().id(), Repointing::kRollback);
  co_return {};
}

Task<> reset_at_stop(Context& context, pb::Disk seen, std::optional<SeenSnapshot> to,
                     uint64_t intent, std::string token) {
  return repoint(context, std::move(seen), std::move(to), intent, Repointing::kAtStop,
                 std::move(token));
}

Task<pb::Outcomes> reset(Context& context, pb::ResetRequest request) {
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  const Repointing how = request.force() ? Repointing::kForcedReset : Repointing::kReset;
  if (!request.snapshot().empty()) {
    const Result<Target> named =
        co_await look_for_snapshot(context, request.intent(), request.snapshot());
    co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
      return reset_to_named(context, request, unwrap(disks[i]), named, how);
    });
  }
  std::vector<pb::Disk> found;
  for (const Result<pb::Disk>& disk : disks) {
    if (disk) found.push_back(*disk);
  }
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  const Origins origins = co_await find_origins(context.env(), reader, found);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    const pb::Disk seen = unwrap(disks[i]);
    return reset_to_origin(context, seen, origins.at(seen.origin_layer()), request.intent().id(),
                           how);
  });
}

}  // namespace millpond::manager
