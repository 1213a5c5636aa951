#include "host/role/exports.h"

#include "host/role/detour_export.h"
#include "host/role/disk_export.h"
#include "host/role/pins.h"
#include "host/role/snapshot_export.h"
#include "host/role/visit.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::host {
namespace {

// After this, an active client of a disk that is here opens it from memory.
constexpr Duration kShortPatience = 1s;
constexpr Duration kLongPatience = 10s;
// Of the loop's last commit for an attachment. A later opening reads first, so that an outage of
// the metadata leaves no commit of it waiting. A takeover that pauses commits in any case.
constexpr Duration kOpeningFollowsWithin = 3s;
// For the client before, which may have hung up unnoticed.
constexpr Duration kTurnPatience = 2s;

Error no_metadata() {
  return {Code::kUnavailable, "no manager or etcd answers: see `millpond status`"};
}

template <class T>
Task<T> from_metadata(Env& env, Duration patience, Task<T> lookup) {
  Result<T> found = co_await attempt(with_timeout(env, patience, std::move(lookup)));
  if (!found && found.error().code() == Code::kUnavailable) throw no_metadata();
  co_return unwrap(std::move(found));
}

// It tells nothing of what has the name now.
Error not_that_snapshot(const meta::Path& path) {
  return {Code::kDenied,
          "{0}@{1} is gone, or is now another snapshot than this client was given, or this name is "
          "for another host. Start afresh, with what `millpond disk attach {0}@{1}` prints",
          path.disk, path.snapshot};
}

// A namesake that replaces a base under its reader is later than the snapshot that is read. So only
// an earlier one's plain name is sure to mean what it meant to an earlier connection.
bool has_sure_name(const pb::Snapshot& base, const pb::Snapshot& snapshot, const Caller& caller) {
  return caller.is_simple_tool() || (base.number() != 0 ? base.number() <= snapshot.number()
                                                        : base.created() <= snapshot.created());
}

pb::Snapshot with_sure_name(pb::Snapshot base, const pb::Snapshot& snapshot, const Caller& caller) {
  if (has_sure_name(base, snapshot, caller)) return base;
  throw Error(Code::kExists,
              "the bitmap's base {0} was taken after {1}, so it may have replaced the one that was "
              "meant. Give the name that `millpond disk attach {2}@{0}` prints",
              base.name(), snapshot.name(), caller.name.path.disk);
}

Task<bool> is_of_tenant(meta::Reader& reader, pb::Snapshot snapshot, std::string name) {
  const pb::Tenant tenant = (co_await meta::find_tenant(reader, std::move(name))).record;
  const auto layer = co_await reader.get(meta::layers() / snapshot.layer());
  co_return layer && layer->record.tenant() == tenant.number();
}

Task<bool> has_live_disk(meta::Reader& reader, pb::Snapshot snapshot) {
  const auto disk = co_await reader.get(meta::disks() / snapshot.disk());
  co_return disk && !meta::is_gone(disk->record);
}

}  // namespace

Caller Exports::identify(const std::string& name, Peer peer) const {
  return {.env = &context_.env,
          .host = context_.host,
          .peer = std::move(peer),
          .name = meta::parse_export_name(name)};
}

Task<nbd::ExportInfo> Exports::describe(std::string name, Peer peer) {
  const Caller caller = identify(name, std::move(peer));
  if (!caller.name.path.snapshot.empty()) {
    co_return {.size = (co_await find_snapshot_for(caller)).size(), .read_only = true};
  }
  pb::Disk disk = (co_await find_disk_for(caller)).record;
  const Places::Ref ref = disks_.ref(disk.id());
  clients_.tidy(disk);
  co_return export_info(disk, find_for(disk, caller));
}

Task<std::unique_ptr<nbd::Opened>> Exports::open(std::string name, Peer peer) {
  const Caller caller = identify(name, std::move(peer));
  if (caller.name.path.snapshot.empty()) {
    co_return co_await despite_lost_races([&] { return open_disk(caller); });
  }
  auto snapshot = std::make_unique<SnapshotExport>(
      context_, co_await despite_lost_races([&] { return find_snapshot_for(caller); }),
      snapshots_changed_);
  co_await snapshot->open(readers_, snapshot_limits_,
                          std::string(meta::tenant_of(caller.name.path.disk)), caller.peer);
  co_return snapshot;
}

Task<std::vector<std::string>> Exports::list_bitmaps(std::string name, Peer peer) {
  std::vector<std::string> bases;
  if (!name.contains('@')) co_return bases;
  const Caller caller = identify(name, std::move(peer));
  const pb::Snapshot snapshot = co_await find_snapshot_for(caller);
  meta::Reader reader(context_.meta);
  for (const auto& other : co_await from_metadata(context_.env, kLongPatience,
                                                  reader.list(meta::snapshots(snapshot.disk())))) {
    if (other.record.layer() != snapshot.layer() && has_sure_name(other.record, snapshot, caller)) {
      bases.push_back(other.record.name());
    }
  }
  co_return bases;
}

Task<std::unique_ptr<nbd::Bitmap>> Exports::open_bitmap(std::string name, std::string base,
                                                        Peer peer) {
  if (!name.contains('@')) co_return nullptr;
  const Caller caller = identify(name, std::move(peer));
  const pb::Snapshot snapshot = co_await find_snapshot_for(caller);
  Result<pb::Snapshot> found = co_await attempt(find_base(caller, snapshot, std::move(base)));
  if (!found && found.error().code() == Code::kDenied) co_return nullptr;
  const pb::Snapshot earlier = unwrap(std::move(found));
  auto diff = std::make_unique<SnapshotBitmap>(context_, snapshot, earlier);
  diff->export_id = meta::id_of(snapshot);
  co_await diff->open();
  // A host that has not been given the base may read its maps, but cannot keep it.
  const Result<> kept =
      co_await attempt(diff->use_of_base.emplace(readers_, earlier, caller.peer).open());
  if (!kept && kept.error().code() != Code::kNotGiven) throw Error(kept.error());
  if (!kept) diff->use_of_base.reset();
  co_return diff;
}

Task<pb::Snapshot> Exports::find_base(Caller caller, pb::Snapshot snapshot, std::string text) {
  if (!text.contains('@')) {
    // The disk's name in a printed name may be another disk's by now.
    meta::check_name(text);
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    auto sibling = co_await from_metadata(context_.env, kLongPatience,
                                          reader.get(meta::snapshots(snapshot.disk()) / text));
    if (!sibling) throw caller.refusal();
    co_return with_sure_name(std::move(sibling->record), snapshot, caller);
  }
  const meta::ExportName name = meta::parse_export_name(text);
  pb::Snapshot base = co_await find_snapshot_though_renamed(name);
  if (name.token != 0) co_return base;
  if (base.disk() == snapshot.disk()) co_return with_sure_name(std::move(base), snapshot, caller);
  disk::SnapshotReader own(context_, std::move(snapshot));
  co_await own.open();
  if (own.view()->below.from(base.layer()) == map::Chain()) throw caller.refusal();
  co_return base;
}

Task<Exports::Found> Exports::find_disk(std::string name, bool or_from_memory) {
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const Duration patience = or_from_memory && disks_.find(name) ? kShortPatience : kLongPatience;
  auto found =
      co_await attempt(from_metadata(context_.env, patience, meta::find_disk(reader, name)));
  if (!found && found.error().code() == Code::kUnavailable && or_from_memory) {
    // Only the logs show that nobody has taken the disk meanwhile.
    const std::shared_ptr<OwnedDisk> here = disks_.find(name);
    if (here && here->disk->has_lease() &&
        co_await attempt(with_timeout(context_.env, kShortPatience, here->disk->confirm())) &&
        disks_.find(name) == here) {
      probe("host.opened_without_metadata");
      co_return {here->disk->record(), here->disk->revision(), true};
    }
  }
  auto [record, revision] = unwrap(std::move(found));
  co_return {std::move(record), revision};
}

// The usual opening, of an attachment that has just been made, needs no read. Only one that will
// commit comes this way, and none that the record in memory would refuse.
std::optional<Exports::Found> Exports::recall_disk_for(const Caller& caller) const try {
  std::shared_ptr<OwnedDisk> here = disks_.find(caller.name.path.disk);
  if (!here) here = disks_.find_paused(caller.name.path.disk);
  if (!here || !here->was_attached ||
      (!here->is_paused && context_.env.now() > disks_.attended_at + kOpeningFollowsWithin)) {
    return std::nullopt;
  }
  Found found{
      .record = here->disk->record(), .revision = here->disk->revision(), .is_unchecked = true};
  pb::Disk disk = found.record;
  const auto is_in_use = std::bind_front(meta::is_in_use, std::cref(disk));
  if (std::ranges::any_of(disk.attachments(), is_in_use) || disk.migration().id() != 0 ||
      clients_.count_if_all_connected(disk.id(), 0) != 0) {
    return std::nullopt;
  }
  clients_.tidy(disk);
  const pb::Attachment own = find_for(disk, caller);
  if (!takes_one_connection(own)) return std::nullopt;
  open_attachment(disk, caller, own, {},
                  here->is_paused ? here->disk->recovered_through() : disks_.last_record(disk));
  return found;
} catch (const Error&) {
  return std::nullopt;
}

Task<Exports::Found> Exports::find_disk_for(const Caller& caller) {
  Result<Found> found = co_await attempt(find_disk(caller.name.path.disk));
  if (found ? found->record.withheld() : found.error().code() == Code::kNotFound) {
    throw caller.refusal();
  }
  co_return unwrap(std::move(found));
}

Task<pb::Snapshot> Exports::find_snapshot(meta::ExportName name) {
  const meta::Path& path = name.path;
  const Found disk = co_await find_disk(path.disk);
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  auto found = co_await from_metadata(context_.env, kLongPatience,
                                      meta::find_snapshot(reader, disk.record, path.snapshot));
  if (name.token != 0 && !meta::opens_on(context_.host, name.token, found.record))
    throw not_that_snapshot(path);
  co_return std::move(found.record);
}

// A name that says which snapshot it means outlasts its disk's name.
Task<pb::Snapshot> Exports::find_snapshot_though_renamed(meta::ExportName name) {
  Result<pb::Snapshot> found = co_await attempt(find_snapshot(name));
  const Code code = found ? Code{} : found.error().code();
  if (name.token != 0 && (code == Code::kNotFound || code == Code::kDenied)) {
    found = std::unexpected(not_that_snapshot(name.path));
    meta::Reader reader(context_.meta);
    const auto keep = [&](const pb::Snapshot& snapshot) {
      if (snapshot.name() == name.path.snapshot &&
          meta::opens_on(context_.host, name.token, snapshot)) {
        found = snapshot;
      }
    };
    co_await from_metadata(context_.env, kLongPatience,
                           reader.scan<pb::Snapshot>(meta::all_snapshots(), keep));
    // No disk changes its tenant, whose limits hold the reader.
    if (found &&
        !co_await is_of_tenant(reader, *found, std::string(meta::tenant_of(name.path.disk))))
      throw not_that_snapshot(name.path);
    if (found &&
        !co_await from_metadata(context_.env, kLongPatience, has_live_disk(reader, *found)))
      throw not_that_snapshot(name.path);
  }
  co_return unwrap(std::move(found));
}

Task<pb::Snapshot> Exports::find_snapshot_for(Caller caller) {
  Env& env = context_.env;
  meta::ExportName name = caller.name;
  if (name.token == 0) {
    name.token = co_await from_metadata(env, kLongPatience, find_pin(context_.meta, caller));
  }
  if (name.token == 0) throw caller.refusal();
  co_return co_await find_snapshot_though_renamed(name);
}

// Only if its attachment is active for good, and nothing needs committing.
bool Exports::opens_from_memory(pb::Disk disk, const Caller& caller) const try {
  clients_.tidy(disk);
  const pb::Attachment own = find_for(disk, caller);
  return own.state() == pb::Attachment::ACTIVE &&
         hosts_in_the_way(disk, context_.host, true).empty();
} catch (const Error&) {
  return false;
}

// Waits until nothing on this host keeps the caller out. Leaves the disk's tidy record in `seen`.
Task<std::shared_ptr<Clients::Use>> Exports::begin_use(const Caller& caller, Found& seen) {
  Env& env = context_.env;
  const Time deadline = env.now() + kTurnPatience;
  for (Backoff backoff(5ms, 500ms);;) {
    std::optional<Found> recalled = recall_disk_for(caller);
    seen = recalled ? std::move(*recalled) : co_await find_disk_for(caller);
    if (seen.from_memory) clients_.take_parting_back(seen.record, caller);
    if (seen.from_memory && !opens_from_memory(seen.record, caller)) {
      probe("host.newcomer_waited_for_metadata");
      seen = co_await find_disk(caller.name.path.disk, /*or_from_memory=*/false);
    }
    const pb::Disk& disk = seen.record;
    const Places::Ref ref = disks_.ref(disk.id());
    clients_.tidy(seen.record);
    pb::Attachment own;
    try {
      own = find_for(disk, caller);
      if (!clients_.is_parting(disk.id(), own.client())) {
        clients_.check_may_connect(disk, own);
        // A log that is not recovered yet cannot show that a tool has written.
        check_room_for(disk, own, disks_.last_record(disk).value_or(0));
        co_return std::make_shared<Clients::Use>(clients_, disk.id(), own, caller.peer.socket);
      }
    } catch (const Error& error) {
      if (error.code() != Code::kBusy || env.now() >= deadline) throw;
    }
    if (clients_.is_parting(disk.id(), own.client())) {
      co_await from_metadata(env, kLongPatience, clients_.outlast_parting(disk.id(), own.client()));
    } else {
      co_await backoff.wait(env);
    }
  }
}

// Brings the disk here and opens the attachment: in one commit, if the disk was not here yet.
Task<std::unique_ptr<nbd::Export>> Exports::open_disk(const Caller& caller) {
  Found seen;
  const std::shared_ptr<Clients::Use> use = co_await begin_use(caller, seen);
  const pb::Disk& disk = seen.record;
  const pb::Attachment& own = use->attachment();
  if (seen.from_memory) {
    const std::shared_ptr<OwnedDisk> here = disks_.find(disk.id());
    if (!here) throw no_metadata();
    co_return co_await serve(use, here);
  }
  const bool visits = meta::is_pending(disk, own.migration());
  Silent silent;
  if (!visits) {
    pb::UnusedOrder order;
    if (own.client().has_process()) *order.add_requesters() = own.client().process();
    const bool active = own.state() == pb::Attachment::ACTIVE || own.is_lost();
    silent = co_await ask_about_clients(network_, uplink_, disk,
                                        hosts_in_the_way(disk, context_.host, active), order);
  }
  const OwnedDisks::Edit open =
      clients_.tidying([this, caller, silent, opener = std::weak_ptr(use)](pb::Disk& record) {
        const std::shared_ptr<Clients::Use> waiting = opener.lock();
        if (!waiting) throw Error(Code::kStale, "the client has left");
        if (record.name() != caller.name.path.disk)
          throw Error(Code::kStale, "it has been renamed");
        waiting->note_opening(record);
        open_attachment(record, caller, waiting->attachment(), silent, disks_.last_record(record));
      });
  if (visits) {
    co_await disk::obtain_keys_of(context_, disk);  // while the source can still go on
    const std::optional<pb::Disk> record = co_await disks_.edit(disk.id(), open, true);
    if (!record || !meta::is_pending(*record, own.migration())) {
      throw Error(Code::kStale, "the migration has changed");
    }
    co_return std::make_unique<Visit>(network_, uplink_, disks_, *record, use,
                                      std::bind_front(&Exports::serve, this, use));
  }
  pb::AttachOrder order;
  order.set_disk(disk.id());
  // It may have moved with its VM's other disks, unknown to an owner that still serves the source.
  if (disk.migration().moved_to() == context_.host && own.migration() == disk.migration().id())
    order.set_migration(own.migration());
  const std::shared_ptr<OwnedDisk> owned =
      co_await disks_.attach(order, {.edit = open, .aim = OwnedDisks::Wish::kOpen});
  if (seen.revision > owned->disk->revision()) {
    co_await disks_.see_through(owned, owned->disk->refresh());
  }
  Task<> opening = clients_.update(owned, open);
  co_await (seen.is_unchecked ? from_metadata(context_.env, kLongPatience, std::move(opening))
                              : std::move(opening));
  if (seen.is_unchecked) disks_.attended_at = context_.env.now();
  co_return co_await serve(use, owned);
}

Task<std::unique_ptr<nbd::Export>> Exports::serve(std::shared_ptr<Clients::Use> use,
                                                  std::shared_ptr<OwnedDisk> owned) {
  if (!owned->serving()) throw Error(Code::kStale, "the disk is leaving this host");
  const pb::Disk& record = owned->disk->record();
  const pb::Attachment* own = meta::find_attachment(record, use->attachment().client());
  if (own == nullptr || !meta::is_active(record, *own)) {
    throw Error(Code::kStale, "the attachment has ended");
  }
  std::unique_ptr<DiskExport> served;
  if (owned->disk->is_on_detour()) {
    probe("host.waited_for_detour");
    if (co_await attempt(with_timeout(context_.env, kLongPatience, owned->disk->ended()))) {
      throw Error(Code::kStale, "the disk is being opened anew");
    }
    std::unique_ptr<disk::SnapshotReader> contents =
        co_await with_timeout(context_.env, kLongPatience, owned->disk->open_past_detour());
    if (!owned->serving()) throw Error(Code::kStale, "the disk is being opened anew");
    served = std::make_unique<DetourExport>(owned, clients_, std::move(use), std::move(contents));
  } else {
    served = std::make_unique<DiskExport>(owned, clients_, std::move(use));
  }
  // A write of a broken connection must not appear after its replacement has read.
  co_await fence_gone_clients(served->info().id);
  co_await owned->disk->wait_for(owned->orphaned_through);
  if (owned->yielded()) throw Error(Code::kStale, "the disk has migrated");
  co_return served;
}

}  // namespace millpond::host
