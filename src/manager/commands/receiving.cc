#include "manager/commands/receiving.h"

#include <algorithm>

#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/level.h"
#include "manager/commands/offers.h"
#include "manager/commands/quotas.h"
#include "manager/commands/sites.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/flattening.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/receipts.h"
#include "protocol/meta/standby.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

constexpr size_t kParallelListings = 64;

using VersionedDisk = meta::Versioned<pb::Disk>;

Task<bool> commit_disk(meta::Transaction& transaction, const pb::Disk& disk, Revision revision) {
  transaction.expect(meta::disks() / disk.id(), revision);
  transaction.put(meta::disks() / disk.id(), disk);
  co_return (co_await transaction.commit()).has_value();
}

pb::HeldDisk describe_briefly(const pb::Disk& disk) {
  pb::HeldDisk held;
  held.set_name(disk.name());
  held.set_first_id(meta::first_id_of(disk));
  held.set_incarnation(disk.intent());
  if (disk.has_standby()) *held.mutable_standby() = disk.standby();
  *held.mutable_ancestry() = disk.ancestry();
  return held;
}

Task<> describe_held_tenant(meta::Reader& reader, std::string name, pb::HeldDisks& reply) {
  const auto tenant = co_await attempt(meta::find_tenant(reader, name));
  co_await reader.scan<pb::DiskNotice>(meta::disk_notices(), [&](const pb::DiskNotice& notice) {
    if (notice.tenant() == name) *reply.add_notices() = notice;
  });
  if (!tenant && tenant.error().code() == Code::kNotFound) co_return;
  *reply.mutable_tenant() = unwrap(tenant).record;
  pb::ListDisksRequest listing;
  listing.set_tenant(name);
  for (const pb::Disk& disk : co_await lasting_disks(reader, std::move(listing))) {
    *reply.add_disks() = describe_briefly(disk);
  }
}

Task<pb::HeldDisk> describe_held(meta::Reader& reader, pb::Disk disk) {
  pb::HeldDisk held = describe_briefly(disk);
  for (const auto& [record, revision] : co_await reader.list(meta::snapshots(disk.id()))) {
    pb::Snapshot& snapshot = *held.add_snapshots();
    snapshot.set_name(record.name());
    snapshot.set_identity(meta::identity_of(record));
    snapshot.set_layer(record.layer());
    snapshot.set_size(record.size());
    snapshot.set_created(record.created());
    snapshot.mutable_origin()->set_layer(record.origin().layer());
  }
  co_return held;
}

Task<std::optional<SeenSnapshot>> snapshot_with_identity(meta::Reader& reader, pb::Disk disk,
                                                         uint64_t identity,
                                                         std::optional<LayerId> layer = {}) {
  for (const auto& [snapshot, revision] : co_await reader.list(meta::snapshots(disk.id()))) {
    if (meta::identity_of(snapshot) != identity || (layer && *layer != snapshot.layer())) continue;
    co_return SeenSnapshot{disk.name() + "@" + snapshot.name(), snapshot};
  }
  co_return std::nullopt;
}

// Gives `disk` an empty layer on `base`, or on nothing. The caller has finished its last one.
Task<> lay_on(Context& context, meta::Reader& reader, meta::Transaction& transaction,
              pb::Disk& disk, std::optional<SeenSnapshot> base) {
  std::optional<pb::Layer> parent;
  if (base) {
    co_await expect_snapshot(reader, transaction, *base);
    parent = (co_await read_layer(reader, base->snapshot.layer())).record;
    co_await set_origin(reader, disk, *base);
    disk.set_size(base->snapshot.size());
  } else {
    meta::forget_origin(disk);
  }
  const pb::Layer top = meta::new_layer(context.env(), disk, parent ? &*parent : nullptr);
  transaction.put(meta::layers() / top.id(), top);
  disk.set_layer(top.id());
}

Task<> lay_on_last_point(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                         pb::Disk& disk) {
  const std::string name = disk.standby().snapshot();
  const pb::Snapshot last = (co_await meta::find_snapshot(reader, disk, name)).record;
  co_await lay_on(context, reader, transaction, disk, SeenSnapshot{disk.name() + "@" + name, last});
}

bool may_have_lost_writes(const pb::Disk& disk) {
  return !disk.loss().empty() || disk.doubtful_term() != 0;
}

// Whatever the log has lost was a part of the point that is given up.
Task<> drop_partial_point(meta::Reader& reader, meta::Transaction& transaction, pb::Disk& disk) {
  co_await Discarding::discard(reader, transaction, disk);
  disk.clear_loss();
  disk.clear_loss_facts();
  disk.clear_doubtful_term();
  disk.mutable_standby()->clear_receiving();
}

// Lifts the refusals that keep every other command from a standby disk.
template <class Change>
void as_ordinary(pb::Disk& disk, const Change& change) {
  const pb::Standby standby = disk.standby();
  disk.clear_standby();
  change();
  *disk.mutable_standby() = standby;
}

[[noreturn]] void refuse_replaced(const pb::Disk& disk) {
  throw Error(Code::kBusy, "another command restored or promoted disk {} meanwhile", disk.name());
}

// The disk that is to receive. A new one has a revision of zero.
Task<VersionedDisk> find_or_draft(Context& context, meta::Reader& reader, std::string name) {
  if (co_await reader.get(meta::disk_names() / name)) {
    co_return co_await meta::find_disk(reader, name);
  }
  VersionedDisk draft;
  draft.record.set_id(meta::new_id(context.env()));
  draft.record.set_name(name);
  draft.record.set_created(context.env().unix_seconds());
  draft.record.mutable_standby();
  co_return draft;
}

Task<std::optional<SeenSnapshot>> find_base(meta::Reader& reader,
                                            const pb::BeginReceivingRequest& request) {
  if (request.base().empty()) co_return std::nullopt;
  const meta::Path path = parse_snapshot_path(request.base());
  const pb::Disk holder = (co_await meta::find_disk(reader, path.disk)).record;
  const pb::Snapshot base = (co_await meta::find_snapshot(reader, holder, path.snapshot)).record;
  if (meta::identity_of(base) != request.base_identity() || base.size() > request.size()) {
    throw Error(Code::kBusy, "{} is not the snapshot that the restore is based on", request.base());
  }
  co_return SeenSnapshot{request.base(), base};
}

// The bucket would take two disks with one first id for one. So one in the trash gives it up.
Task<> take_first_id(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                     std::string tenant, uint64_t first_id) {
  std::vector<meta::Key<pb::Disk>> keys;
  for (const auto& [entry, revision] : co_await reader.list(meta::trash())) {
    if (meta::tenant_of(entry.name()) == tenant) keys.push_back(meta::disks() / entry.disk());
  }
  for (auto& trashed : co_await reader.get_all(std::move(keys))) {
    if (!trashed || meta::first_id_of(trashed->record) != first_id) continue;
    trashed->record.set_first_id(meta::new_id(context.env()));
    transaction.expect(meta::disks() / trashed->record.id(), trashed->revision);
    transaction.put(meta::disks() / trashed->record.id(), trashed->record);
  }
}

// An image stays when the next point of its own disk comes, whichever tenant's follower brings
// that.
Task<> keep_image(meta::Reader& reader, meta::Transaction& transaction, const pb::Disk& clone) {
  if (clone.origin_disk() == 0 || clone.origin_disk() == clone.id()) co_return;
  auto holder = co_await reader.get(meta::disks() / clone.origin_disk());
  if (!holder || !holder->record.standby().was_received()) co_return;
  pb::Disk& disk = holder->record;
  const auto point = co_await reader.get(meta::snapshots(disk.id()) / disk.standby().snapshot());
  if (!point || point->record.layer() != clone.origin_layer()) co_return;
  disk.mutable_standby()->set_was_received(false);
  transaction.expect(meta::disks() / disk.id(), holder->revision);
  transaction.put(meta::disks() / disk.id(), disk);
}

// What standbys may yet take. They stop well after `status` has warned, and well before guests do.
std::optional<uint64_t> room_for_standbys(Context& context) {
  const auto room = admission::Room::of(context.overview.directory().view());
  if (!room) return std::nullopt;
  return std::max<int64_t>(room->slack() - room->little() / 2, 0);
}

Task<bool> try_begin(Context& context, const pb::BeginReceivingRequest& request,
                     Discarding& discarding, pb::Disk& disk, uint64_t& earlier_through) {
  meta::Reader reader(context.meta);
  const auto [before, revision] = co_await find_or_draft(context, reader, request.name());
  disk = before;
  if (disk.intent() == request.intent().id()) co_return true;
  if (!disk.has_standby()) throw meta::disk_exists(disk.name());
  if (disk.standby().identity() != request.at()) refuse_replaced(disk);
  if (disk.standby().snapshot().empty()) disk.set_first_id(request.first_id());
  if (disk.first_id() != request.first_id() && meta::first_id_of(disk) != request.first_id()) {
    refuse_replaced(disk);
  }
  // Each later point takes the place of the one before.
  if (disk.standby().snapshot().empty()) co_await check_snapshot_quota(reader, disk);
  const std::string tenant(meta::tenant_of(disk.name()));
  meta::Transaction transaction(context.meta);
  co_await expect_following(reader, transaction, request.follows());
  if (disk.first_id() != before.first_id()) {
    co_await take_first_id(context, reader, transaction, tenant, disk.first_id());
  }
  const std::optional<SeenSnapshot> base = co_await find_base(reader, request);
  const LayerId base_layer = base ? base->snapshot.layer() : 0;
  if (base && request.needs_offer()) co_await expect_offered(reader, transaction, *base, tenant);

  const pb::Standby::Receiving& partial = before.standby().receiving();
  const bool is_same = partial.identity() == request.identity();
  const bool goes_on =
      partial.identity() == request.goes_on_from() && disk.size() <= request.size();
  const bool resumes = (is_same || goes_on) && partial.base() == base_layer &&
                       partial.through() != 0 && !may_have_lost_writes(disk);
  earlier_through = resumes && !is_same ? partial.through() : 0;
  // A difference is begun all the same, since a small one frees as much as it takes.
  if (!request.follows().empty() && (resumes || !base) && room_for_standbys(context) == 0) {
    throw Error(
        Code::kNoSpace,
        "the pool is nearly full, and the rest is kept for guests. Make room, or add a node");
  }
  if (resumes && !disk.owner().empty()) {
    co_await release(context, disk, Clients::kEnd);
    co_return false;
  }
  if (!discarding.is_ready(disk)) {
    co_await discarding.advance(context, disk, Clients::kEnd);
    co_return false;
  }
  Quotas::Charge charge;
  if (revision == 0) {
    charge = co_await context.quotas->charge(reader, transaction, tenant, {request.size(), 1});
    disk.set_tenant(charge.tenant);
    meta::take_name(transaction, disk);
  } else {
    charge = co_await context.quotas->charge_growth(reader, transaction, disk, request.size());
    if (!resumes) co_await drop_partial_point(reader, transaction, disk);
  }
  if (!resumes) co_await lay_on(context, reader, transaction, disk, base);
  co_await keep_image(reader, transaction, disk);
  // Until the difference has been written, no part of it is of one point.
  if (!is_same) disk.mutable_standby()->mutable_receiving()->clear_through();
  if (request.has_tenant_number() && request.tenant_number() != disk.tenant()) {
    throw Error(Code::kNotFound, "tenant {} has been removed", tenant);
  }
  disk.set_size(request.size());
  disk.mutable_standby()->mutable_receiving()->set_identity(request.identity());
  disk.mutable_standby()->mutable_receiving()->set_base(base_layer);
  as_ordinary(disk, [&] {
    begin_incarnation(disk, request.intent().id());
    meta::add_attachment(disk,
                         meta::new_attachment(context.env(), request.host(), pb::Attachment::TOOL));
  });
  co_return co_await commit_disk(transaction, disk, revision);
}

void require_receiving(const pb::Disk& disk, uint64_t incarnation) {
  if (disk.intent() != incarnation || !disk.standby().has_receiving()) refuse_replaced(disk);
  if (!may_have_lost_writes(disk)) return;
  throw Error(Code::kBusy, "disk {} may have lost writes of its restore, which must begin again",
              disk.name());
}

Task<bool> try_note_progress(Context& context, const pb::ReceivingProgressRequest& request) {
  meta::Reader reader(context.meta);
  auto [disk, revision] = co_await meta::find_disk(reader, request.name());
  require_receiving(disk, request.incarnation());
  if (disk.standby().receiving().through() >= request.through()) co_return true;
  disk.mutable_standby()->mutable_receiving()->set_through(request.through());
  meta::Transaction transaction(context.meta);
  co_return co_await commit_disk(transaction, disk, revision);
}

void stand_at(pb::Disk& disk, const pb::Snapshot& snapshot, bool was_received) {
  pb::Standby& standby = *disk.mutable_standby();
  standby.set_snapshot(snapshot.name());
  standby.set_identity(meta::identity_of(snapshot));
  standby.set_created(snapshot.created());
  standby.set_was_received(was_received);
}

Task<> remove_previous_point(meta::Reader& reader, meta::Transaction& transaction, pb::Disk disk) {
  if (!disk.standby().was_received()) co_return;
  const auto [last, revision] =
      co_await meta::find_snapshot(reader, disk, disk.standby().snapshot());
  const auto keepers = co_await reader.get_entries(
      {(meta::protections() / last.layer()).text, (meta::offers() / last.layer()).text});
  if (keepers[0] || keepers[1] || !last.read_on().empty()) co_return;
  transaction.expect(meta::protections() / last.layer(), 0);
  transaction.expect(meta::offers() / last.layer(), 0);
  transaction.expect(key_of(last), revision);
  transaction.erase(key_of(last));
}

void take_settings(pb::Disk& disk, const pb::FinishReceivingRequest& request) {
  *disk.mutable_labels() = request.labels();
  disk.clear_limits();
  if (request.limits().ByteSizeLong() != 0) *disk.mutable_limits() = request.limits();
  disk.set_is_protected(request.is_protected());
  disk.clear_on_stop();
  if (request.resets_on_stop() && !disk.origin().empty()) disk.mutable_on_stop()->set_reset(true);
  for (const pb::SitePosition& position : request.ancestry()) {
    meta::advance(*disk.mutable_ancestry(), position);
  }
}

pb::DiskBackup backup_of(Context& context, const pb::Snapshot& point) {
  pb::DiskBackup last;
  last.set_disk(point.disk());
  last.set_name(point.backed_up_as());
  last.set_snapshot(point.name());
  last.set_layer(point.layer());
  last.set_identity(meta::identity_of(point));
  last.set_number(point.number());
  last.set_created(point.created());
  last.set_finished(context.env().unix_seconds());
  return last;
}

// Makes a snapshot of the writable layer.
Task<pb::Snapshot> add_point(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                             pb::Disk& disk, const pb::Layer& top,
                             const pb::FinishReceivingRequest& request) {
  pb::Snapshot point;
  point.set_disk(disk.id());
  point.set_name(request.snapshot());
  point.set_layer(top.id());
  point.set_identity(disk.standby().receiving().identity());
  point.set_created(request.created());
  if (!request.only_snapshot() && !request.keeps_previous()) {
    co_await remove_previous_point(reader, transaction, disk);
  }
  if (co_await reader.get(key_of(point))) {
    point.set_name(fmt::format("{:.90}-{:08x}", point.name(), point.identity() >> 32));
  }
  as_ordinary(disk, [&] {
    meta::add_snapshot(context.env(), transaction, disk, top, point.name(),
                       meta::new_id(context.env()), request.intent().id(),
                       {.identity = point.identity(),
                        .created = point.created(),
                        .backed_up_as = request.point_name()});
  });
  point.set_number(disk.snapshots_taken());
  co_return point;
}

Task<bool> try_finish(Context& context, const pb::FinishReceivingRequest& request) {
  meta::Reader reader(context.meta);
  if (co_await reader.get(meta::receipt(request.intent().id()))) co_return true;
  auto [disk, revision] = co_await meta::find_disk(reader, request.name());
  require_receiving(disk, request.incarnation());
  meta::Transaction transaction(context.meta);
  co_await expect_following(reader, transaction, request.follows());
  if (!disk.owner().empty()) {
    co_await release(context, disk, Clients::kEnd);
    co_return false;
  }
  transaction.put(meta::receipt(request.intent().id()), {});
  as_ordinary(disk, [&] { begin_incarnation(disk, request.intent().id()); });
  if (!request.only_snapshot()) take_settings(disk, request);
  disk.set_snapshots_taken(std::max(disk.snapshots_taken(), request.last_number()));
  // No number is given twice, though the points that had it may be gone.
  if (const auto notice = co_await reader.get(meta::disk_notices() / meta::first_id_of(disk))) {
    disk.set_snapshots_taken(std::max(disk.snapshots_taken(), notice->record.last_number()));
  }
  const meta::Versioned<pb::Layer> top = co_await read_layer(reader, disk.layer());
  finish_layer(transaction, top);
  const std::optional<SeenSnapshot> held = co_await snapshot_with_identity(
      reader, disk, disk.standby().receiving().identity(),
      request.replaces_lost() ? std::optional(disk.standby().receiving().base()) : std::nullopt);
  pb::Snapshot point;
  if (held) {
    point = held->snapshot;
    co_await lay_on(context, reader, transaction, disk, held);
  } else {
    point = co_await add_point(context, reader, transaction, disk, top.record, request);
  }
  disk.mutable_standby()->clear_receiving();
  if (!request.only_snapshot()) {
    stand_at(disk, point, !held);
    pb::DiskBackup last = backup_of(context, point);
    last.set_name(request.backed_up_as());
    last.set_owns_snapshot(request.is_owned() && !held);
    if (!last.name().empty()) transaction.put(meta::last_backups() / disk.id(), last);
    if (request.promotes()) {
      disk.clear_standby();
      co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::HELD,
                            request.takes_over() ? Claim::kTakesOver : Claim::kNone,
                            meta::identity_of(point));
    }
  }
  co_return co_await commit_disk(transaction, disk, revision);
}

uint64_t own_site(const Context& context) { return context.roster.records().cluster.id(); }

Task<bool> try_demote(Context& context, const pb::Disk& seen, const pb::DemoteRequest& request,
                      int index, pb::Outcome& outcome) {
  const std::string& name = request.snapshot();
  meta::Reader reader(context.meta);
  auto [disk, revision] = co_await reread(reader, seen);
  if (disk.has_standby()) {
    if (disk.standby().snapshot() != name) co_return true;
    outcome.set_warning(fmt::format(
        "{0} has writes that the other site lacks. They are kept as {0}@{1}", disk.name(), name));
    co_return true;
  }
  if (!co_await check_unused(context, reader, disk)) co_return false;
  if (!disk.owner().empty()) {
    co_await release(context, disk, Clients::kRefuse);
    co_return false;
  }
  meta::Transaction transaction(context.meta);
  const meta::Versioned<pb::Layer> top = co_await read_layer(reader, disk.layer());
  const std::optional<SeenSnapshot> sent =
      co_await snapshot_with_identity(reader, disk, request.identities(index));
  pb::Snapshot point;
  if (sent && sent->snapshot.size() == disk.size() &&
      co_await adds_nothing_to(reader, top.record, sent->snapshot.layer())) {
    co_await expect_snapshot(reader, transaction, *sent);
    point = sent->snapshot;
    const auto last = co_await reader.get(meta::last_backups() / disk.id());
    const bool is_last = last && last->record.layer() == point.layer();
    transaction.put(meta::last_backups() / disk.id(),
                    is_last ? last->record : backup_of(context, point));
  } else {
    point.set_name(name);
    point.set_identity(meta::new_id(context.env()));
    point.set_created(context.env().unix_seconds());
    co_await has_taken(reader, point.identity(), disk, name);
    meta::add_snapshot(context.env(), transaction, disk, top.record, name,
                       meta::new_id(context.env()), 0, {.identity = point.identity()});
    finish_layer(transaction, top);
  }
  begin_incarnation(disk, meta::new_id(context.env()));
  stand_at(disk, point, false);
  co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::GIVEN_UP,
                        request.withdraws(index) ? Claim::kNone : Claim::kAsBefore);
  meta::raise_generation(*disk.mutable_ancestry(), own_site(context), request.generations(index));
  co_await commit_disk(transaction, disk, revision);
  co_return false;
}

Task<bool> try_take_over(Context& context, meta::Reader& reader, const pb::Disk& disk,
                         Revision revision) {
  const uint32_t generation = meta::takeover_by(own_site(context), disk.ancestry()).generation;
  const auto last = co_await reader.get(meta::disk_notices() / meta::first_id_of(disk));
  if (generation == 0 ||
      (last && last->record.took_over() && last->record.generation() == generation)) {
    co_return true;
  }
  const auto point = co_await reader.get(meta::last_backups() / disk.id());
  meta::Transaction transaction(context.meta);
  co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::HELD, Claim::kTakesOver,
                        point ? point->record.identity() : 0);
  co_return co_await commit_disk(transaction, disk, revision);
}

Task<bool> try_promote(Context& context, const pb::Disk& seen, const pb::PromoteRequest& request,
                       uint32_t generation, Discarding& discarding) {
  meta::Reader reader(context.meta);
  auto [disk, revision] = co_await reread(reader, seen);
  if (!disk.has_standby()) {
    if (!request.takes_over()) co_return true;
    meta::raise_generation(*disk.mutable_ancestry(), own_site(context), generation);
    co_return co_await try_take_over(context, reader, disk, revision);
  }
  if (disk.standby().snapshot().empty()) {
    throw Error(Code::kNotFound, "no point of disk {} has arrived whole: restore it, or remove it",
                disk.name());
  }
  if (!discarding.is_ready(disk)) {
    co_await discarding.advance(context, disk, Clients::kEnd);
    co_return false;
  }
  meta::Transaction transaction(context.meta);
  const pb::Disk before = disk;
  co_await drop_partial_point(reader, transaction, disk);
  co_await lay_on_last_point(context, reader, transaction, disk);
  const Quotas::Charge charge =
      co_await context.quotas->charge_growth(reader, transaction, before, disk.size());
  disk.clear_standby();
  begin_incarnation(disk, request.intent().id());
  meta::raise_generation(*disk.mutable_ancestry(), own_site(context), generation);
  co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::HELD,
                        request.takes_over() ? Claim::kTakesOver : Claim::kNone,
                        before.standby().identity());
  co_return co_await commit_disk(transaction, disk, revision);
}

}  // namespace

Task<pb::HeldDisks> held_disks(Context& context, pb::HeldDisksRequest request) {
  meta::Reader reader(context.meta);
  pb::HeldDisks reply;
  if (const auto cluster = co_await reader.get(meta::cluster_key())) {
    reply.set_site(cluster->record.id());
  }
  if (!request.tenant().empty()) co_await describe_held_tenant(reader, request.tenant(), reply);
  pb::Intent at;
  at.set_revision(reader.revision());
  std::vector<Task<pb::HeldDisk>> listings;
  for (const auto& disk : co_await resolve_all(context, at, to_vector(request.names()))) {
    if (disk) listings.push_back(describe_held(reader, *disk));
  }
  for (auto& held : co_await gather(context.env(), std::move(listings), kParallelListings)) {
    *reply.add_disks() = std::move(held);
  }
  co_return reply;
}

Task<pb::BeginReceivingReply> begin_receiving(Context& context, pb::BeginReceivingRequest request) {
  require_tenants_level(context, "restores from a bucket");
  request.set_name(meta::parse_full_name(request.name()));
  meta::check_size(request.size());
  co_await require_host(context, request.host());
  Discarding discarding;
  pb::Disk disk;
  uint64_t earlier_through = 0;
  co_await converge(context,
                    [&] { return try_begin(context, request, discarding, disk, earlier_through); });
  const auto own =
      std::ranges::find_if(disk.attachments(), std::bind_front(meta::is_live, std::cref(disk)));
  if (own == disk.attachments().end()) refuse_replaced(disk);
  const pb::Host* host = context.roster.host(request.host());
  if (host == nullptr) throw no_such_member("host", request.host());
  pb::Outcome directions;
  give_directions(directions, *host, meta::export_name(disk, *own));
  pb::BeginReceivingReply reply;
  reply.set_uri(directions.uri());
  reply.set_through(disk.standby().receiving().through());
  reply.set_earlier_through(earlier_through);
  reply.set_incarnation(disk.intent());
  // Half, since other tenants' followers write too.
  if (const auto room = room_for_standbys(context); room && !request.follows().empty()) {
    reply.set_room_bytes(*room / 2);
  }
  co_return reply;
}

Task<pb::AdminDone> note_receiving_progress(Context& context,
                                            pb::ReceivingProgressRequest request) {
  co_await converge(context, [&] { return try_note_progress(context, request); });
  co_return {};
}

Task<pb::AdminDone> finish_receiving(Context& context, pb::FinishReceivingRequest request) {
  meta::check_name(request.snapshot());
  co_await converge(context, [&] { return try_finish(context, request); });
  co_return {};
}

Task<pb::Outcomes> demote(Context& context, pb::DemoteRequest request) {
  require_tenants_level(context, "standby disks");
  meta::check_name(request.snapshot());
  request.mutable_identities()->Resize(request.names_size(), 0);
  request.mutable_generations()->Resize(request.names_size(), 0);
  request.mutable_withdraws()->Resize(request.names_size(), false);
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome& outcome) {
    return converge(context, [&, index = static_cast<int>(i), seen = unwrap(disks[i])] {
      return try_demote(context, seen, request, index, outcome);
    });
  });
}

Task<pb::Outcomes> promote(Context& context, pb::PromoteRequest request) {
  co_await take_over_removals(context, {request.removed().begin(), request.removed().end()});
  request.mutable_generations()->Resize(request.names_size(), 0);
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return converge(context, [&, generation = request.generations(static_cast<int>(i)),
                              seen = unwrap(disks[i]), discarding = Discarding()] mutable {
      return try_promote(context, seen, request, generation, discarding);
    });
  });
}

}  // namespace millpond::manager
