#include "host/role/exports.h"

#include "host/disk/snapshot_diff.h"
#include "host/role/disk_export.h"
#include "host/role/snapshot_export.h"
#include "host/role/visit.h"
#include "protocol/meta/barring.h"
#include "runtime/base/probe.h"

namespace millpond::host {
namespace {

// After this, a disk that is attached here is opened from memory.
constexpr Duration kShortPatience = 1s;
constexpr Duration kLongPatience = 10s;

template <class T>
Task<T> from_metadata(Env& env, Duration patience, Task<T> lookup) {
  Result<T> found = co_await attempt(with_timeout(env, patience, std::move(lookup)));
  if (!found && found.error().code() == Code::kUnavailable) {
    throw Error(Code::kUnavailable, "no manager or etcd answers: see `millpond status`");
  }
  co_return unwrap(std::move(found));
}

}  // namespace

Task<std::vector<std::string>> Exports::list() {
  meta::Reader reader(context_.meta);
  std::map<DiskId, std::string> disks;
  std::vector<std::string> names;
  for (const auto& disk :
       co_await from_metadata(context_.env, kLongPatience, reader.list(meta::disks()))) {
    names.push_back(disks[disk.record.id()] = disk.record.name());
  }
  for (const auto& snapshot :
       co_await from_metadata(context_.env, kLongPatience, reader.list(meta::all_snapshots()))) {
    names.push_back(disks[snapshot.record.disk()] + "@" + snapshot.record.name());
  }
  std::ranges::sort(names);
  co_return names;
}

Task<nbd::ExportInfo> Exports::describe(std::string name) {
  const meta::Path path = meta::parse_path(name);
  if (path.snapshot.empty()) {
    const pb::Disk disk = (co_await find_disk(path.disk)).record;
    co_return {.size = disk.size(), .id = disk.id()};
  }
  co_return {.size = (co_await find_snapshot(path)).size(), .read_only = true};
}

Task<std::unique_ptr<nbd::Export>> Exports::open(std::string name) {
  const meta::Path path = meta::parse_path(name);
  while (path.snapshot.empty()) {
    Result<std::unique_ptr<nbd::Export>> opened = co_await attempt(open_disk(path.disk));
    const Code code = opened ? Code{} : opened.error().code();
    const bool lost_meanwhile =
        code == Code::kFenced || code == Code::kStale || code == Code::kUndecided;
    if (!lost_meanwhile) co_return unwrap(std::move(opened));
  }
  auto snapshot =
      std::make_unique<SnapshotExport>(context_, co_await find_snapshot(path), snapshots_changed_);
  co_await snapshot->open();
  co_return snapshot;
}

Task<std::vector<std::string>> Exports::list_bitmaps(std::string name) {
  std::vector<std::string> bases;
  if (!name.contains('@')) co_return bases;
  const pb::Snapshot snapshot = co_await find_snapshot(meta::parse_path(name));
  meta::Reader reader(context_.meta);
  for (const auto& other : co_await from_metadata(context_.env, kLongPatience,
                                                  reader.list(meta::snapshots(snapshot.disk())))) {
    if (other.record.layer() != snapshot.layer()) bases.push_back(other.record.name());
  }
  co_return bases;
}

Task<std::unique_ptr<nbd::Bitmap>> Exports::open_bitmap(std::string name, std::string base) {
  if (!name.contains('@')) co_return nullptr;
  const meta::Path path = meta::parse_path(name);
  pb::Snapshot snapshot = co_await find_snapshot(path);
  auto diff = std::make_unique<disk::SnapshotDiff>(
      context_, std::move(snapshot), co_await find_snapshot(meta::parse_sibling(path, base)));
  co_await diff->open();
  co_return diff;
}

Task<meta::Versioned<pb::Disk>> Exports::find_disk(std::string name) {
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const Duration patience = attachments_.find(name) ? kShortPatience : kLongPatience;
  auto found =
      co_await attempt(from_metadata(context_.env, patience, meta::find_disk(reader, name)));
  if (!found && found.error().code() == Code::kUnavailable) {
    // Only the lease shows that nobody has taken the disk, and barred this host, meanwhile.
    const std::shared_ptr<Attachment> here = attachments_.find(name);
    if (here && here->disk->has_lease()) {
      probe("host.opened_without_metadata");
      co_return {here->disk->record(), here->disk->revision()};
    }
  }
  co_return unwrap(std::move(found));
}

Task<pb::Snapshot> Exports::find_snapshot(meta::Path path) {
  const meta::Versioned<pb::Disk> disk = co_await find_disk(path.disk);
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  co_return (co_await from_metadata(context_.env, kLongPatience,
                                    meta::find_snapshot(reader, disk.record, path.snapshot)))
      .record;
}

Task<std::unique_ptr<nbd::Export>> Exports::open_disk(std::string name) {
  const meta::Versioned<pb::Disk> seen = co_await find_disk(std::move(name));
  check_not_barred(seen.record);
  const auto join_under = [&](uint64_t migration) {
    return std::bind_front(&Exports::join, this, seen.record.id(), seen.revision, migration);
  };
  const pb::Migration& migration = seen.record.migration();
  if (migration.to() != context_.host) co_return co_await join_under(0)(Promise<>());
  co_return std::make_unique<Visit>(network_, context_.meta, attachments_, seen.record,
                                    join_under(migration.id()));
}

// Makes a client of the disk, as it is at the revision `seen` or later. Uses up `migration`, if
// any.
Task<std::unique_ptr<nbd::Export>> Exports::join(DiskId id, Revision seen, uint64_t migration,
                                                 Promise<> unwanted) {
  pb::AttachOrder order;
  order.set_disk(id);
  order.set_migration(migration);
  const std::shared_ptr<Attachment> attachment = co_await attachments_.attach(order, unwanted);
  disk::Disk& disk = *attachment->disk;
  if (seen > disk.revision()) co_await attachments_.see_through(attachment, disk.refresh());
  check_not_barred(disk.record());
  if (!attachment->serving()) throw Error(Code::kStale, "the disk is leaving this host");

  auto client = std::make_unique<DiskExport>(attachment);
  const Semaphore::Permit turn = co_await attachment->joining.acquire();
  if (!disk.record().displaced().empty() || migration != 0) {
    const auto settle = [host = context_.host, migration, &here = *attachment](pb::Disk& record) {
      if (migration != 0 && !here.admits(migration)) throw migration_over(record);
      if (is_pending(record, migration)) record.mutable_migration()->clear_to();
      meta::bar_displaced(record, host);
    };
    co_await attachments_.see_through(attachment, disk.amend(settle));
    if (migration != 0) attachment->arrived_by = migration;
  }
  // A write of a broken connection must not land after its replacement's. And a client that comes
  // while the disk is giving way is no source of that migration, which alone may get EPERM.
  while (attachment->broken_clients > 0 || attachment->giving_way > 0) {
    probe(attachment->giving_way > 0 ? "host.waited_for_migration"
                                     : "host.waited_for_broken_client");
    co_await attachment->clients_changed.wait();
  }
  if (attachment->yielded) throw Error(Code::kStale, "the disk has migrated");
  co_return client;
}

void Exports::check_not_barred(const pb::Disk& disk) const {
  if (!meta::is_barred(disk, context_.host)) return;
  probe("host.barred");
  throw Error(Code::kDenied,
              "disk {0} was taken from {1} and has been used elsewhere since. If no VM from before "
              "is still running here, use `millpond disk attach {0} --host {1}`",
              disk.name(), context_.host);
}

}  // namespace millpond::host
