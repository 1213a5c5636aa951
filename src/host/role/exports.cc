#include "host/role/exports.h"

#include "host/disk/snapshot_diff.h"
#include "host/role/client.h"
#include "host/role/detour_export.h"
#include "host/role/disk_export.h"
#include "host/role/pins.h"
#include "host/role/snapshot_export.h"
#include "host/role/visit.h"
#include "protocol/meta/migration.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

// After this, a client that holds a disk which is attached here opens it from memory.
constexpr Duration kShortPatience = 1s;
constexpr Duration kLongPatience = 10s;

Error no_metadata() {
  return {Code::kUnavailable, "no manager or etcd answers: see `millpond status`"};
}

template <class T>
Task<T> from_metadata(Env& env, Duration patience, Task<T> lookup) {
  Result<T> found = co_await attempt(with_timeout(env, patience, std::move(lookup)));
  if (!found && found.error().code() == Code::kUnavailable) throw no_metadata();
  co_return unwrap(std::move(found));
}

void check_same_snapshot(const meta::Path& path, const pb::Snapshot& snapshot, LayerId meant) {
  if (snapshot.layer() == meant) return;
  throw Error(Code::kDenied,
              "{0}@{1} is now another snapshot than the one that this client was given. To read "
              "it, start afresh with what `millpond disk attach {0}@{1}` prints",
              path.disk, path.snapshot);
}

}  // namespace

// One list is made at a time, for all who asked before it was begun.
Task<Exports::Names> Exports::list() {
  if (!next_list_) next_list_ = std::make_shared<std::optional<Result<Names>>>();
  const auto list = next_list_;
  const Semaphore::Permit turn = co_await listing_.acquire();
  if (list == next_list_) next_list_.reset();
  if (!*list) list->emplace(co_await attempt(read_names()));
  co_return unwrap(Result<Names>(**list));
}

Task<Exports::Names> Exports::read_names() {
  probe("host.exports_listed");
  meta::Reader reader(context_.meta);
  std::map<DiskId, std::string> disks;
  std::vector<std::string> names;
  const std::function add_disk = [&](const pb::Disk& disk) {
    if (!disk.removed()) names.push_back(disks[disk.id()] = disk.name());
  };
  const std::function add_snapshot = [&](const pb::Snapshot& snapshot) {
    names.push_back(disks[snapshot.disk()] + "@" + snapshot.name());
  };
  co_await from_metadata(context_.env, kLongPatience, reader.scan(meta::disks(), add_disk));
  co_await from_metadata(context_.env, kLongPatience,
                         reader.scan(meta::all_snapshots(), add_snapshot));
  std::ranges::sort(names);
  co_return std::make_shared<const std::vector<std::string>>(std::move(names));
}

Task<nbd::ExportInfo> Exports::describe(std::string name) {
  const meta::ExportName parsed = meta::parse_export_name(name);
  if (parsed.path.snapshot.empty()) {
    const pb::Disk disk = (co_await find_disk(parsed.path.disk)).record;
    co_return {.size = disk.size(), .id = disk.id()};
  }
  co_return {.size = (co_await find_snapshot_though_renamed(parsed)).size(), .read_only = true};
}

Task<std::unique_ptr<nbd::Export>> Exports::open(std::string name, Peer peer) {
  const meta::ExportName parsed = meta::parse_export_name(name);
  const Arrival arrival{.who = identify(context_.host, peer, parsed.token),
                        .as_process = identify(context_.host, peer, 0),
                        .is_remote = !peer.address.empty(),
                        .starts_afresh = peer.starts_afresh};
  while (parsed.path.snapshot.empty()) {
    Result<std::unique_ptr<nbd::Export>> opened =
        co_await attempt(open_disk(parsed.path.disk, arrival));
    const Code code = opened ? Code{} : opened.error().code();
    const bool lost_meanwhile =
        code == Code::kFenced || code == Code::kStale || code == Code::kUndecided;
    if (!lost_meanwhile) co_return unwrap(std::move(opened));
  }
  pb::Snapshot found = co_await find_snapshot_though_renamed(parsed);
  if (parsed.token == 0 && is_qemu(arrival.who)) {
    check_same_snapshot(
        parsed.path, found,
        co_await from_metadata(context_.env, kLongPatience,
                               pin_snapshot(context_.meta, arrival.who, name, found.layer())));
  }
  auto snapshot = std::make_unique<SnapshotExport>(context_, std::move(found), snapshots_changed_);
  co_await snapshot->open();
  co_return snapshot;
}

Task<std::vector<std::string>> Exports::list_bitmaps(std::string name) {
  std::vector<std::string> bases;
  if (!name.contains('@')) co_return bases;
  const pb::Snapshot snapshot = co_await find_snapshot(meta::parse_export_name(name));
  meta::Reader reader(context_.meta);
  for (const auto& other : co_await from_metadata(context_.env, kLongPatience,
                                                  reader.list(meta::snapshots(snapshot.disk())))) {
    if (other.record.layer() != snapshot.layer()) bases.push_back(other.record.name());
  }
  co_return bases;
}

Task<std::unique_ptr<nbd::Bitmap>> Exports::open_bitmap(std::string name, std::string base) {
  if (!name.contains('@')) co_return nullptr;
  const meta::ExportName parsed = meta::parse_export_name(name);
  const meta::ExportName sibling{.path = meta::parse_sibling(parsed.path, base)};
  const pb::Snapshot snapshot = co_await find_snapshot(parsed);
  auto diff =
      std::make_unique<disk::SnapshotDiff>(context_, snapshot, co_await find_snapshot(sibling));
  diff->export_id = snapshot.layer();
  co_await diff->open();
  co_return diff;
}

Task<Exports::Found> Exports::find_disk(std::string name, bool or_from_memory) {
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const Duration patience =
      or_from_memory && attachments_.find(name) ? kShortPatience : kLongPatience;
  auto found =
      co_await attempt(from_metadata(context_.env, patience, meta::find_disk(reader, name)));
  if (!found && found.error().code() == Code::kUnavailable && or_from_memory) {
    // Only the lease shows that nobody has taken the disk, and barred this host, meanwhile.
    const std::shared_ptr<Attachment> here = attachments_.find(name);
    if (here && here->disk->has_lease()) {
      probe("host.opened_without_metadata");
      co_return {here->disk->record(), here->disk->revision(), true};
    }
  }
  auto [record, revision] = unwrap(std::move(found));
  co_return {std::move(record), revision};
}

Task<pb::Snapshot> Exports::find_snapshot(meta::ExportName name) {
  const auto& [path, layer] = name;
  const Found disk = co_await find_disk(path.disk);
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  auto found = co_await from_metadata(context_.env, kLongPatience,
                                      meta::find_snapshot(reader, disk.record, path.snapshot));
  if (layer != 0) check_same_snapshot(path, found.record, layer);
  co_return std::move(found.record);
}

// A name that says which snapshot it means outlasts its disk's name.
Task<pb::Snapshot> Exports::find_snapshot_though_renamed(meta::ExportName name) {
  Result<pb::Snapshot> found = co_await attempt(find_snapshot(name));
  const Code code = found ? Code{} : found.error().code();
  if (name.token != 0 && (code == Code::kNotFound || code == Code::kDenied)) {
    meta::Reader reader(context_.meta);
    const auto keep = [&](const pb::Snapshot& snapshot) {
      if (snapshot.layer() == name.token && snapshot.name() == name.path.snapshot) found = snapshot;
    };
    co_await from_metadata(context_.env, kLongPatience,
                           reader.scan<pb::Snapshot>(meta::all_snapshots(), keep));
  }
  co_return unwrap(std::move(found));
}

// Throws kStale if it is to be tried again.
Task<std::unique_ptr<nbd::Export>> Exports::open_disk(std::string name, Arrival arrival) {
  Found seen = co_await find_disk(name);
  if (seen.from_memory && !opens_from_memory(seen.record, arrival)) {
    probe("host.newcomer_waited_for_metadata");
    seen = co_await find_disk(name, /*or_from_memory=*/false);
  }
  holds_.tidy(seen.record);
  const pb::Disk& disk = seen.record;
  arrival = co_await holds_.greet(disk, arrival, seen.from_memory);
  const pb::Client client = arrival.who.client();
  if (seen.from_memory) co_return co_await open_from_memory(disk, std::move(arrival));
  if (would_visit(disk, arrival, context_.env.unix_seconds())) {
    co_return co_await visit(seen, std::move(arrival));
  }
  pb::HoldsOrder order;
  order.set_disk(disk.id());
  if (!is_tool(arrival.who)) order.set_token(client.token());
  if (client.has_process()) *order.add_askers() = client.process();
  for (const std::string& host : hosts_in_the_way(disk, client)) {
    if (co_await ask_about_holds(network_, uplink_, disk, host, order) == Handover::kReleased) {
      throw Error(Code::kStale, "the holds on {} have changed", host);
    }
    arrival.silent.insert(host);
  }
  std::shared_ptr<Holds::Use> use = co_await begin_use(disk, arrival);
  co_return co_await join(seen, std::move(arrival), std::move(use), {});
}

Task<std::shared_ptr<Holds::Use>> Exports::begin_use(pb::Disk disk, Arrival arrival) {
  auto use = std::make_shared<Holds::Use>(holds_, disk, arrival);
  if (arrival.is_remote) co_await use->take_seat(std::move(disk));
  co_return use;
}

// Only if its hold is durable, and nothing needs committing. A hold that was only in this host's
// memory could be lost, and its client let into whatever the disk has become.
bool Exports::opens_from_memory(const pb::Disk& disk, Arrival arrival) const {
  pb::Disk tidied = disk;
  holds_.tidy(tidied);
  tell_from_witness(tidied, arrival);
  const pb::Client& client = arrival.who.client();
  const bool unsettled = std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
    const bool is_own = meta::is_same(hold.client(), client);
    return hold.state() == pb::Hold::SUSPENDED || (is_own && hold.state() == pb::Hold::VISITING);
  });
  const bool displaces = std::ranges::any_of(
      disk.displaced(), [&](const std::string& host) { return host != client.host(); });
  const pb::Hold* own = meta::find_hold(tidied, client);
  return own != nullptr && meta::is_live(tidied, *own) && !unsettled && !displaces &&
         hosts_in_the_way(disk, client).empty();
}

Task<std::unique_ptr<nbd::Export>> Exports::open_from_memory(pb::Disk disk, Arrival arrival) {
  const std::shared_ptr<Attachment> attachment = attachments_.find(disk.id());
  if (!attachment) throw no_metadata();
  std::shared_ptr<Holds::Use> use = co_await begin_use(std::move(disk), std::move(arrival));
  holds_.record_later(*use);
  co_return co_await serve(attachment, std::move(use));
}

Task<std::unique_ptr<nbd::Export>> Exports::visit(Found seen, Arrival arrival) {
  const pb::Disk& disk = seen.record;
  arrival.migration = disk.migration().id();
  const std::shared_ptr<Holds::Use> use = co_await begin_use(disk, arrival);
  const auto grant = [&env = context_.env, arrival](pb::Disk& record) {
    grant_visit(record, arrival, env.unix_seconds());
  };
  if (!co_await attachments_.edit(disk.id(), holds_.tidying(grant), true)) {
    throw meta::no_such_disk(disk.name());
  }
  co_return std::make_unique<Visit>(network_, context_.meta, attachments_, disk,
                                    arrival.who.client(), use,
                                    std::bind_front(&Exports::join, this, seen, arrival, use));
}

// Brings the disk here and grants the hold: in one commit, if the disk was not here yet.
Task<std::unique_ptr<nbd::Export>> Exports::join(Found seen, Arrival arrival,
                                                 std::shared_ptr<Holds::Use> use,
                                                 Promise<> unwanted) {
  const Attachments::Edit grant = holds_.tidying(
      [this, arrival, opener = std::weak_ptr(use), name = seen.record.name()](pb::Disk& record) {
        if (arrival.migration != 0) return end_visit(record, arrival);
        // A rename passes on to the name's next disk only the holds that it finds.
        if (record.name() != name) throw Error(Code::kStale, "the disk has been renamed");
        if (const auto waiting = opener.lock()) waiting->note_grant(record);
        grant_hold(record, arrival, attachments_.last_record(record));
      });
  pb::AttachOrder order;
  order.set_disk(seen.record.id());
  order.set_migration(arrival.migration);
  const std::shared_ptr<Attachment> attachment =
      co_await attachments_.attach(order, {std::move(unwanted), grant});
  disk::Disk& disk = *attachment->disk;
  if (seen.revision > disk.revision())
    co_await attachments_.see_through(attachment, disk.refresh());
  co_await attachments_.see_through(attachment, disk.update(grant));
  const pb::Hold* hold = meta::find_hold(disk.record(), arrival.who.client());
  if (hold == nullptr || !meta::stands(disk.record(), *hold)) {
    throw Error(Code::kStale, "the hold has been taken");
  }
  co_return co_await serve(attachment, std::move(use));
}

Task<std::unique_ptr<nbd::Export>> Exports::serve(std::shared_ptr<Attachment> attachment,
                                                  std::shared_ptr<Holds::Use> use) {
  co_await use->outlast_ousted();
  if (!attachment->serving()) throw Error(Code::kStale, "the disk is leaving this host");
  if (attachment->disk->is_on_detour()) {
    probe("host.waited_for_detour");
    if (co_await attempt(with_timeout(context_.env, kLongPatience, attachment->disk->ended()))) {
      throw Error(Code::kStale, "the disk is being opened anew");
    }
    std::unique_ptr<disk::SnapshotReader> contents =
        co_await with_timeout(context_.env, kLongPatience, attachment->disk->open_past_detour());
    if (!attachment->serving()) throw Error(Code::kStale, "the disk is being opened anew");
    co_return std::make_unique<DetourExport>(attachment, holds_, std::move(use),
                                             std::move(contents));
  }
  auto served = std::make_unique<DiskExport>(attachment, holds_, std::move(use));
  // A write of a broken connection must not appear after its replacement has read.
  co_await attachment->disk->wait_for(attachment->orphaned_through);
  if (attachment->yielded()) throw Error(Code::kStale, "the disk has migrated");
  co_return served;
}

}  // namespace millpond::host
