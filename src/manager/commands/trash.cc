#include "manager/commands/trash.h"

#include <spdlog/spdlog.h>

#include <map>

#include "manager/commands/audited_store.h"
#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/offers.h"
#include "manager/commands/protection.h"
#include "manager/commands/repeats.h"
#include "manager/commands/sites.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/tenants.h"

namespace millpond::manager {
namespace {

constexpr Duration kTrashSweepInterval = 5s;
constexpr Duration kLongestSweepStep = 10s;
constexpr size_t kSweptAtOnce = 64;
constexpr uint64_t kMostTrashSeconds = uint64_t{3650} * 24 * 3600;

using Trashed = meta::Versioned<pb::TrashEntry>;

// The oldest first, as the command began. Throws kNotFound if there is none.
Task<std::vector<Trashed>> resolve_trashed(Context& context, const pb::TrashRequest& request) {
  const std::string name = meta::parse_full_name(request.name());
  meta::Reader reader(context.meta, meta::Urgency::kNormal, request.intent().revision());
  std::vector<Trashed> found = co_await reader.list(meta::trash());
  std::erase_if(found, [&](const Trashed& each) {
    return each.record.name() != name || (request.id() != 0 && each.record.disk() != request.id());
  });
  if (found.empty()) {
    throw Error(Code::kNotFound, "the trash has no such disk {}; `millpond trash ls` lists them",
                name);
  }
  std::ranges::sort(found, {}, [](const Trashed& each) { return each.record.since(); });
  co_return found;
}

// Has `transaction` erase the entry, and gives the disk. Nothing if it has left the trash since.
Task<std::optional<meta::Versioned<pb::Disk>>> take_out(meta::Reader& reader,
                                                        meta::Transaction& transaction, DiskId disk,
                                                        Revision seen) {
  const auto entry = co_await reader.get(meta::trash() / disk);
  if (!entry || entry->record.since() >= seen) co_return std::nullopt;
  transaction.expect(meta::trash() / disk, entry->revision);
  transaction.erase(meta::trash() / disk);
  co_return co_await reader.get(meta::disks() / disk);
}

Task<bool> commit_with_disk(meta::Transaction& transaction, const meta::Versioned<pb::Disk>& disk) {
  transaction.expect(meta::disks() / disk.record.id(), disk.revision);
  transaction.put(meta::disks() / disk.record.id(), disk.record);
  if (!disk.record.owner().empty()) meta::list_as_owned(transaction, disk.record);
  co_return (co_await transaction.commit()).has_value();
}

Task<bool> try_restore(Context& context, const Trashed& seen, const std::string& name,
                       uint64_t intent) {
  meta::Reader reader(context.meta);
  if (co_await reader.get(meta::receipt(intent))) co_return true;
  meta::Transaction transaction(context.meta);
  auto disk = co_await take_out(reader, transaction, seen.record.disk(), seen.revision);
  if (!disk) throw Error(Code::kNotFound, "disk {} has left the trash", seen.record.name());
  if (co_await reader.get(meta::disk_names() / name)) throw meta::disk_exists(name);
  disk->record.set_name(name);
  disk->record.clear_trashed();
  // A saved VM knows its disks by name.
  if (name != seen.record.name()) {
    co_await meta::forget_stops_in_snapshots(context.meta, disk->record.id());
    meta::forget_stops(disk->record);
  }
  meta::take_name(transaction, disk->record);
  transaction.put(meta::receipt(intent), {});
  co_return co_await commit_with_disk(transaction, *disk);
}

Task<bool> try_purge(Context& context, DiskId id, Revision seen, Discarding& discarding) {
  meta::Reader reader(context.meta);
  meta::Transaction transaction(context.meta);
  const auto disk = co_await take_out(reader, transaction, id, seen);
  if (!disk) co_return true;
  co_return co_await try_erase_disk(context, reader, *disk, std::move(transaction), discarding);
}

Task<bool> try_set_trash_time(Context& context, uint64_t seconds) {
  meta::Reader reader(context.meta);
  auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster) throw Error(Code::kUnavailable, "the cluster has no record yet");
  meta::Transaction transaction(context.meta);
  if (cluster->record.trash_seconds() == seconds ||
      co_await has_receipt(context, reader, transaction)) {
    co_return true;
  }
  cluster->record.set_trash_seconds(seconds);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  co_return (co_await transaction.commit()).has_value();
}

Task<uint64_t> read_trash_seconds(meta::Reader& reader) {
  const auto cluster = co_await reader.get(meta::cluster_key());
  co_return cluster ? cluster->record.trash_seconds() : 0;
}

// What one manager knows of an entry.
struct Stay {
  Time end = kNever;  // by its own clock
  bool is_unowned = false;

  Duration left(const Env& env) const { return end - env.now(); }
};

// A manager that starts later goes on from the stored count.
bool is_count_behind(const pb::TrashEntry& entry, Duration left) {
  const Duration stored = static_cast<int64_t>(entry.seconds_left()) * 1s;
  return stored - left >= std::clamp<Duration>(stored / 100, 1min, 1h);
}

Task<> store_count(meta::Client meta, Trashed entry, Duration left) {
  const int64_t seconds = std::chrono::ceil<std::chrono::seconds>(left).count();
  entry.record.set_seconds_left(seconds);
  entry.record.set_expires(meta.env.unix_seconds() + seconds);
  meta::Transaction transaction(meta);
  transaction.expect(meta::trash() / entry.record.disk(), entry.revision);
  transaction.put(meta::trash() / entry.record.disk(), entry.record);
  co_await transaction.commit();
}

Task<> sweep_one(Context context, Trashed entry, Stay& stay) {
  const Duration left = stay.left(context.env());
  if (left <= 0s) {
    OwnWork work(context, "trash purge");
    co_await purge(work.context, entry.record.disk(), entry.revision);
    spdlog::info("disk {} has had its time in the trash", entry.record.name());
    co_return;
  }
  if (is_count_behind(entry.record, left)) co_await store_count(context.meta, entry, left);
  if (stay.is_unowned) co_return;
  meta::Reader reader(context.meta);
  const auto disk = co_await reader.get(meta::disks() / entry.record.disk());
  stay.is_unowned = !disk || !disk->record.trashed() || disk->record.owner().empty();
  if (!stay.is_unowned) co_await release(context, disk->record, Clients::kRefuse);
}

Task<> try_for_a_while(Env& env, Task<> step) {
  co_await attempt(with_timeout(env, kLongestSweepStep, std::move(step)));
}

}  // namespace

Task<pb::TrashList> list_trash(Context& context, pb::ListTrashRequest request) {
  meta::Reader reader(context.meta);
  if (!request.tenant().empty()) co_await meta::find_tenant(reader, request.tenant());
  std::vector<Trashed> entries = co_await reader.list(meta::trash());
  std::ranges::sort(entries, {}, [](const Trashed& each) {
    return std::pair(std::string_view(each.record.name()), each.record.since());
  });
  pb::TrashList list;
  list.set_keep_seconds(co_await read_trash_seconds(reader));
  for (const auto& [entry, revision] : entries) {
    if (!request.tenant().empty() && meta::tenant_of(entry.name()) != request.tenant()) continue;
    pb::TrashedDisk& disk = *list.add_disks();
    disk.set_name(entry.name());
    disk.set_id(entry.disk());
    disk.set_size(entry.size());
    disk.set_removed(entry.removed());
    disk.set_expires(entry.expires());
  }
  co_return list;
}

Task<pb::AdminDone> restore_from_trash(Context& context, pb::TrashRequest request) {
  const Trashed latest = (co_await resolve_trashed(context, request)).back();
  const std::string name =
      meta::parse_full_name(request.new_name().empty() ? request.name() : request.new_name());
  require_same_tenant(latest.record.name(), name);
  co_await converge(context,
                    [&] { return try_restore(context, latest, name, request.intent().id()); });
  co_return {};
}

Task<pb::AdminDone> purge_from_trash(Context& context, pb::TrashRequest request) {
  for (const Trashed& entry : co_await resolve_trashed(context, request)) {
    co_await purge(context, entry.record.disk(), entry.revision);
  }
  co_return {};
}

Task<pb::AdminDone> set_trash_time(Context& context, pb::TrashTimeRequest request) {
  if (request.keep_seconds() > kMostTrashSeconds) {
    throw Error(Code::kInvalid, "the trash keeps disks for at most ten years");
  }
  require_tenants_level(context, "disks in the trash");
  co_await converge(context, [&] { return try_set_trash_time(context, request.keep_seconds()); });
  co_return {};
}

Task<uint64_t> trash_seconds_for(Context& context, const pb::RemoveRequest& request) {
  if (request.skip_trash() || request.made_by() != 0) co_return 0;
  meta::Reader reader(context.meta, meta::Urgency::kUrgent, request.intent().revision());
  co_return co_await read_trash_seconds(reader);
}

// Its owner takes it back, and so loses nothing of its log.
Task<bool> try_trash_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          uint64_t seconds, Discarding& discarding) {
  pb::Disk& disk = present.record;
  if (!co_await prepare_removal(context, reader, disk, discarding)) co_return false;
  pb::TrashEntry entry;
  entry.set_disk(disk.id());
  entry.set_name(disk.name());
  entry.set_size(disk.size());
  entry.set_removed(context.env().unix_seconds());
  entry.set_expires(entry.removed() + static_cast<int64_t>(seconds));
  entry.set_seconds_left(seconds);
  entry.set_since(reader.revision());
  meta::Transaction transaction(context.meta);
  transaction.put(meta::trash() / disk.id(), entry);
  co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::REMOVED);
  meta::end_attachments(disk);
  meta::cancel_migration(disk);
  meta::give_up_name(transaction, disk);
  disk.clear_attachments();
  disk.set_name(disk.name() + " (in the trash)");
  disk.set_trashed(true);
  co_return co_await commit_with_disk(transaction, present);
}

Task<> purge(Context& context, DiskId disk, Revision seen) {
  Discarding discarding;
  co_await converge(context, [&] { return try_purge(context, disk, seen, discarding); });
}

Task<> sweep_trash(Context& context, std::function<bool(DiskId)> is_mine) {
  Env& env = context.env();
  for (std::map<std::pair<DiskId, Revision>, Stay> stays;;) {
    co_await env.sleep(kTrashSweepInterval);
    meta::Reader reader(context.meta, meta::Urgency::kAtLeisure, context.roster.lately());
    const auto entries = co_await attempt(reader.list(meta::trash()));
    if (!entries || entries->empty()) continue;
    // Restored metadata may show in the trash a disk that has been brought back since.
    const auto cluster = co_await attempt(reader.get(meta::cluster_key()));
    if (!cluster || !*cluster || (*cluster)->record.deletion_stopped()) continue;
    auto before = std::exchange(stays, {});
    std::vector<Task<>> steps;
    for (const Trashed& entry : *entries) {
      const std::pair key(entry.record.disk(), entry.record.since());
      Stay& stay = stays[key] = before[key];
      const auto stored = static_cast<int64_t>(entry.record.seconds_left()) * 1s;
      stay.end = std::min<Time>(stay.end, env.now() + stored);
      const Duration left = stay.left(env);
      const bool rests = stay.is_unowned && left > 0s && !is_count_behind(entry.record, left);
      if (rests || !is_mine(entry.record.disk())) continue;
      steps.push_back(try_for_a_while(env, sweep_one(context, entry, stay)));
    }
    co_await run_all(env, std::move(steps), kSweptAtOnce);
  }
}

}  // namespace millpond::manager
