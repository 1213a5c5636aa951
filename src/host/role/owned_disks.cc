#include "host/role/owned_disks.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "host/disk/obstacles.h"
#include "host/disk/recopying.h"
#include "host/role/opening.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/given.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/strikes.h"
#include "runtime/base/mix.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::host {
namespace {

constexpr size_t kReclaimsAtOnce = 64;
constexpr Duration kReclaimEvery = 30s;
constexpr Duration kOutOfTouch = 5s;
constexpr Duration kLookForSilenceEvery = 400ms;
constexpr Duration kCutPatience = 500ms;
constexpr Duration kAbandonedFor = 5s;
constexpr Duration kRetryPause = 10ms;
constexpr Duration kSourcePatience = 10s;
constexpr Duration kBetweenLooksAtAnImage = 5s;
constexpr Backoff kBetweenLooksAtALoss(2s, 20s);
constexpr Duration kClientComesWithin = 2s;
// This host's disks may be the first of thousands that one command attaches.
constexpr Duration kLaterForEachName = 1ms;

template <class Kept>
Task<> keeping(Kept /*alive*/, Task<> call) {
  co_await call;
}

bool is_operators(const pb::AttachOrder& order) {
  return order.has_seen_term() || order.accept_loss();
}

meta::Withdrawals withdrawals_of(const pb::DetachOrder& order) {
  return order.has_withdrawals() ? meta::Withdrawals(order.withdrawals()) : std::nullopt;
}

OwnedDisks::Edit unless_it_throws(OwnedDisks::Edit edit) {
  return [edit = std::move(edit)](pb::Disk& disk) {
    if (!edit) return;
    try {
      pb::Disk edited = disk;
      edit(edited);
      disk = std::move(edited);
    } catch (const Error&) {
      probe("host.claimed_without_attachment");
    }
  };
}

bool is_done(const OwnedDisks::Edit& edit, const pb::Disk& disk) try {
  pb::Disk edited = disk;
  edit(edited);
  return edited.SerializeAsString() == disk.SerializeAsString();
} catch (const Error&) {
  return false;
}

// The disk's record. One that has been removed has an empty one in the next term, unless it may be
// the store that has lost it.
Task<std::optional<pb::Disk>> read_fate(meta::Client meta, pb::Disk disk) {
  meta::Reader reader = meta::Reader::certain(meta);
  if (auto found = co_await reader.get(meta::disks() / disk.id())) co_return found->record;
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || cluster->record.deletion_stopped()) co_return std::nullopt;
  pb::Disk empty;
  empty.set_id(disk.id());
  empty.set_term(disk.term() + 1);
  co_return empty;
}

// Force is meant for the clients that its operator saw.
void check_meant(const pb::Disk& disk, const pb::MeantClients& meant) {
  for (const pb::Attachment& attachment : disk.attachments()) {
    const auto is_it = std::bind_front(meta::is_same, std::cref(attachment.client()));
    if (meta::is_in_use(disk, attachment) && std::ranges::none_of(meant.clients(), is_it)) {
      throw Error(Code::kStale, "disk {} has a new client", disk.name());
    }
  }
}

// The clients are still connected, and a firm writer's next write does not wait for this commit.
void evict(pb::Disk& disk, const pb::DetachOrder& order, meta::LastRecord last) {
  if (order.has_meant()) check_meant(disk, order.meant());
  if (find_firm_writer(disk, last) != nullptr) last.reset();
  meta::end_attachments(disk, {}, last);
}

Task<> catch_up(std::shared_ptr<OwnedDisk> owned) { co_await attempt(owned->disk->refresh()); }

// For a disk that this host had as it crashed. Throws kBusy while that is held back.
Task<uint32_t> strikes_after_crash(disk::Context& context, meta::Reader& reader,
                                   const pb::Disk& disk) {
  const auto listed = co_await reader.get(meta::owned_by(context.host) / disk.id());
  const pb::DiskRef ref = listed ? listed->record : pb::DiskRef();
  const bool is_counted = ref.held_until() != 0;  // by a manager
  if (!is_counted && context.crashed_at - ref.taken_at() >= meta::kProbation / 1s) co_return 0;
  const uint32_t strikes = ref.strikes() + (is_counted ? 0 : 1);
  const int64_t hold = meta::hold_after(strikes, mix(context.session, disk.id())) / 1s;
  const int64_t waited = context.env.unix_seconds() - context.crashed_at;
  if (waited < 0 || waited >= hold) co_return strikes;
  const Error held(
      Code::kBusy,
      "{0} has crashed {1} times on taking disk {2}, and holds it back for {3} s more. "
      "To try it now, use `millpond disk attach {2}`",
      context.host, strikes, disk.name(), hold - waited);
  spdlog::warn("{}", held.what());
  throw Error(held);
}

// What keeps a disk from opening while its image is in a log that lacks room, or records, or
// while its key cannot be had.
bool is_stuck(Code why) {
  return why == Code::kNoSpace || why == Code::kDamaged || why == Code::kNoKey;
}

}  // namespace

void OwnedDisks::add_figures(pb::Figures& figures) const {
  for (const auto& [id, owned] : held_) {
    if (owned->disk) *figures.add_disks() = owned->disk->figures();
  }
}

std::shared_ptr<OwnedDisk> OwnedDisks::find(DiskId disk) const {
  const auto found = held_.find(disk);
  return found != held_.end() && found->second->serving() ? found->second : nullptr;
}

std::shared_ptr<OwnedDisk> OwnedDisks::find(const std::string& name) const {
  for (const auto& [id, owned] : held_) {
    if (owned->serving() && owned->surely_has_name(name)) return owned;
  }
  return nullptr;
}

std::shared_ptr<OwnedDisk> OwnedDisks::find_paused(const std::string& name) const {
  for (const auto& [id, owned] : held_) {
    if (owned->is_paused && owned->surely_has_name(name)) return owned;
  }
  return nullptr;
}

std::optional<Seq> OwnedDisks::last_record(const pb::Disk& disk) const {
  if (disk.epochs().empty()) return disk.destaged();
  const auto found = held_.find(disk.id());
  if (found == held_.end()) return std::nullopt;
  const OwnedDisk& owned = *found->second;
  if (owned.is_joined) return owned.disk->recovered_through();
  if (owned.is_opening() || owned.disk->record().term() != disk.term()) return std::nullopt;
  return owned.disk->numbered();
}

Task<std::shared_ptr<OwnedDisk>> OwnedDisks::attach(pb::AttachOrder order, Wish wish) {
  const Places::Ref place = ref(order.disk());
  for (Backoff backoff(5ms, 200ms);;) {
    const auto [entry, fresh] = held_.try_emplace(order.disk());
    if (fresh) {
      entry->second = std::make_shared<OwnedDisk>();
      spawn_for(order.disk(), keep(entry->second, order.disk(), open(*entry->second, order, wish)));
    }
    order.clear_records();
    const std::shared_ptr<OwnedDisk> owned = entry->second;
    // A failover that has come second has nothing to add.
    if (!fresh && !order.has_read_by_ns())
      owned->wanted.set(wish.aim == Wish::kOpen ? wish.edit : Edit());
    const auto opened = co_await attempt(owned->opened.get());
    // An operator's order has been carried out, even if the disk is already on its way elsewhere.
    const bool obeyed = fresh && is_operators(order);
    if (opened && (owned->serving() || obeyed)) co_return owned;
    if (owned->awaits_image) {
      probe("host.waited_for_image");
      co_await backoff.wait(context_.env);
      continue;
    }
    // Somebody else's failure may not be ours: their order may have been weaker.
    if (!opened && fresh) {
      const bool has_begun =
          obeyed && owned->disk && (!order.accept_loss() || owned->disk->has_recovered());
      throw has_begun ? left_open(opened.error()) : opened.error();
    }
    co_await owned->until_serving_or_over();
  }
}

Task<std::shared_ptr<OwnedDisk>> OwnedDisks::require_owned(DiskId disk) {
  if (std::shared_ptr<OwnedDisk> owned = find(disk)) co_return owned;
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  const auto found = co_await reader.get(meta::disks() / disk);
  if (!found || found->record.owner() != context_.host) {
    throw Error(Code::kStale, "the disk is not attached to {}", context_.host);
  }
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(found->record.owner_session());
  co_return co_await attach(order);
}

Task<std::shared_ptr<OwnedDisk>> OwnedDisks::visited(DiskId disk, uint64_t migration) {
  Result<std::shared_ptr<OwnedDisk>> found = co_await attempt(require_owned(disk));
  // A disk that is down may serve again, so its reads must not fail as a bad block's do.
  if (!found && found.error().code() == Code::kDamaged) {
    throw Error(Code::kUnavailable, "{}", found.error().what());
  }
  const std::shared_ptr<OwnedDisk> owned = unwrap(std::move(found));
  const pb::Disk& record = owned->disk->record();
  if (!meta::admits(record, migration)) {
    co_await see_through(owned, owned->disk->refresh());
    if (!meta::admits(record, migration)) throw meta::migration_over(record);
  }
  if (!owned->serving() || owned->disk->is_on_detour()) {
    throw Error(Code::kStale, "the disk is not serving on {}", context_.host);
  }
  co_return owned;
}

// Only its own host can tell whether a source has stopped, and a failover may have moved the disk.
Task<> OwnedDisks::ask_absent_source(DiskId disk, uint64_t migration) {
  pb::UnusedOrder question;
  question.set_migration(migration);
  for (Result<Silent> answer;;) {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    const auto seen = co_await reader.get(meta::disks() / disk);
    const auto* source = seen ? meta::find_resumable_source(seen->record, migration) : nullptr;
    if (source == nullptr || source->client().host() == seen->record.owner()) co_return;
    // Only now, since it may have been about another client.
    unwrap(answer);
    answer = co_await attempt(
        ask_about_clients(network_, uplink_, seen->record, {source->client().host()}, question));
    // The present owner would give way without looking.
    if (answer) throw source_is_silent(source->client().host());
  }
}

Task<std::shared_ptr<OwnedDisk>> OwnedDisks::take_by_migration(DiskId disk, uint64_t migration,
                                                               Promise<> unwanted) {
  // An owner that gives way has done this. One that is silent has not.
  const Edit finish = [this, migration](pb::Disk& record) {
    if (const pb::Attachment* source = meta::find_resumable_source(record, migration)) {
      throw source_is_silent(source->client().host());
    }
    meta::finish_migration(record, migration, last_record(record),
                           context_.directory.view().level() >= cluster::kRecordedFactsLevel);
  };
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_migration(migration);
  co_await despite_lost_races(
      [&] { return ask_for_vm(network_, uplink_, disk, migration, unwanted); });
  co_await despite_lost_races([&] { return ask_absent_source(disk, migration); });
  const std::shared_ptr<OwnedDisk> owned =
      co_await attach(order, {.unwanted = std::move(unwanted), .edit = finish});
  co_await see_through(owned, owned->disk->refresh());
  co_await see_through(owned, owned->disk->update(finish));
  co_return owned;
}

// The destination has arrived, so a source that writes has been resumed.
Task<> OwnedDisks::await_handover(std::shared_ptr<OwnedDisk> owned, uint64_t migration) {
  Env& env = context_.env;
  const uint64_t writes = owned->writes_asked;
  for (const Time deadline = env.now() + kSourcePatience; env.now() < deadline;) {
    const pb::Attachment* source = meta::find_resumable_source(owned->disk->record(), migration);
    if (source == nullptr || source->client().host() != context_.host) co_return;
    if (owned->writes_asked != writes) {
      probe("host.source_went_on");
      co_await owned->disk->update(
          [migration](pb::Disk& disk) { meta::call_off(disk, migration); });
      throw meta::migration_over(owned->disk->record());
    }
    if (owned->disk->has_ended() || meta::has_left(env, *source)) co_return;
    co_await env.sleep(kRetryPause);
  }
  throw source_may_run(context_.host);
}

Task<> OwnedDisks::await_source(DiskId disk, uint64_t migration) {
  const std::shared_ptr<OwnedDisk> owned = find(disk);
  if (!owned) co_return;
  co_await see_through(owned, owned->disk->refresh());
  co_await see_through(owned, await_handover(owned, migration));
}

meta::LastRecord OwnedDisks::suspend_writes(const pb::Disk& disk, uint64_t ticket) {
  if (const auto found = held_.find(disk.id()); found != held_.end()) {
    ++found->second->giving_way;
    suspended_[ticket].push_back(found->second);
  }
  return last_record(disk);
}

void OwnedDisks::resume_writes(uint64_t ticket) {
  for (const auto& owned : suspended_[ticket]) tasks_.spawn(resume_once_current(owned));
  suspended_.erase(ticket);
}

// A connection that has written does not look at the record again, so a disk that has moved leaves.
Task<> OwnedDisks::resume_once_current(std::shared_ptr<OwnedDisk> owned) {
  co_await owned->until_opened_or_over();
  while (owned->serving() && !co_await attempt(owned->disk->refresh())) {
    co_await context_.env.sleep(kRetryPause);
  }
  const bool has_moved =
      owned->serving() && !hosts_in_the_way(owned->disk->record(), context_.host, true).empty();
  if (has_moved) owned->enter(OwnedDisk::State::kYielding);
  --owned->giving_way;
  owned->changed.notify_all();
  if (has_moved) co_await attempt(leave_for_destination(owned));
}

// The commit decides between this and a cancellation. It ends the source's attachment, so that the
// source cannot reconnect and take the disk back before the destination has claimed it.
Task<> OwnedDisks::commit_giving_way(std::shared_ptr<OwnedDisk> owned,
                                     const pb::DetachOrder& order) {
  disk::Disk& disk = *owned->disk;
  co_await await_handover(owned, order.migration());
  const int holds =
      meta::find_resumable_source(disk.record(), order.migration()) != nullptr ? 1 : 0;
  owned->giving_way += holds;
  const absl::Cleanup decided = [&] {
    owned->giving_way -= holds;
    owned->changed.notify_all();
  };
  co_await disk.amend([&](pb::Disk& record) {
    meta::check_not_withdrawn(record, withdrawals_of(order));
    meta::finish_migration(record, order.migration(), disk.numbered(),
                           context_.directory.view().level() >= cluster::kRecordedFactsLevel);
  });
  if (owned->serving()) co_return owned->enter(OwnedDisk::State::kYielding);
  co_await owned->until_serving_or_over();
  throw Error(Code::kStale, "the disk was leaving {}", context_.host);
}

Task<> OwnedDisks::give_way(std::shared_ptr<OwnedDisk> owned, pb::DetachOrder order) {
  // The destination's host commits its opening without a word to the owner.
  co_await owned->disk->refresh();
  co_await commit_giving_way(owned, order);
  co_await leave_for_destination(owned);
}

Task<> OwnedDisks::leave_for_destination(std::shared_ptr<OwnedDisk> owned) {
  probe("host.gave_way");
  const Result<> done = co_await attempt(owned->disk->detach({}, {}, /*for_host=*/true));
  if (!owned->disk->has_ended()) abandon(*owned->disk);
  unwrap(done);
}

Task<> OwnedDisks::detach(pb::DetachOrder order, Update update) {
  if (order.migration() != 0) {
    const std::shared_ptr<OwnedDisk> owned = co_await visited(order.disk(), order.migration());
    co_return co_await see_through(owned, give_way(owned, std::move(order)));
  }
  if (order.discard() && co_await abandon_unopened(order)) co_return;
  const std::shared_ptr<OwnedDisk> owned = co_await require_owned(order.disk());
  disk::Disk& disk = *owned->disk;
  // A leap raises the term of a disk without a word to its owner.
  if (order.term() > disk.record().term()) co_await attempt(disk.refresh());
  if ((order.force() || order.has_withdrawals() || order.discard()) &&
      order.term() != disk.record().term()) {
    throw Error(Code::kStale, "disk {} has changed hands", disk.record().name());
  }
  if (order.discard()) {
    co_await disk.await_cuts(context_.env.now() + kCutPatience);
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    co_await meta::check_era(reader, meta::era_of(order));
  }
  co_await close_connections(owned, order, update);
  if (order.discard()) co_return abandon(disk);
  const Result<> done = co_await attempt(
      disk.detach(meta::era_of(order), withdrawals_of(order), order.has_withdrawals()));
  if (!disk.has_ended()) {
    probe("host.detach_called_off");
    owned->enter(OwnedDisk::State::kServing);
  }
  unwrap(done);
}

// A disk that is not open is served again only in a later term, which the command's commit would
// notice. So it may be discarded without being opened.
Task<bool> OwnedDisks::abandon_unopened(const pb::DetachOrder& order) {
  const DiskId disk = order.disk();
  while (held_.contains(disk) && held_.at(disk)->is_opening()) {
    const std::shared_ptr<OwnedDisk> owned = held_.at(disk);
    co_await owned->until_opened_or_over();
  }
  if (held_.contains(disk) || !unopened_.contains(disk)) co_return false;
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  co_await meta::check_era(reader, meta::era_of(order));
  const auto seen = co_await reader.get(meta::disks() / disk);
  if (!seen || seen->record.owner_session() != context_.session ||
      seen->record.term() != order.term() || held_.contains(disk)) {
    throw Error(Code::kStale, "the disk has changed hands");
  }
  spawn_for(disk, follow_abandoned(seen->record));
  co_return true;
}

void OwnedDisks::abandon(disk::Disk& disk) {
  probe("host.abandoned");
  disk.abandon();
  spawn_for(disk.record().id(), follow_abandoned(disk.record()));
}

// Frees the logs as soon as the command has committed, and takes the disk back if it is still ours.
Task<> OwnedDisks::follow_abandoned(pb::Disk before) {
  const Time deadline = context_.env.now() + kAbandonedFor;
  for (Backoff backoff(100ms, 1s); context_.env.now() < deadline;) {
    co_await backoff.wait(context_.env);
    const Result<std::optional<pb::Disk>> now = co_await attempt(read_fate(context_.meta, before));
    if (!now || !*now || (*now)->term() == before.term()) continue;
    context_.links.release(before, **now);
    if ((*now)->owner_session() != context_.session) co_return;
    break;
  }
  co_await take_back(before.id(), context_.session);
}

// Leaves the disk leaving, with no connection.
Task<> OwnedDisks::close_connections(std::shared_ptr<OwnedDisk> owned, const pb::DetachOrder& order,
                                     const Update& update) {
  disk::Disk& disk = *owned->disk;
  const auto refused = [&] { return owned->connections > 0 && !order.force(); };
  const Time deadline = context_.env.now() + kClientGrace;
  while (refused() && co_await owned->changed.wait_until(deadline)) {
  }
  if (refused()) {
    // The refusal must not come from an owner that has been replaced without knowing it.
    co_await disk.refresh();
    throw in_use(disk.record(), context_.host, nullptr, true, order.overtaken());
  }
  // Another host erases its own clients' attachments without telling the owner.
  if (order.has_meant() && owned->serving()) co_await disk.refresh();
  // Before a client is cut off, so that a command which fails here has disturbed nobody.
  if (order.force() && owned->serving()) {
    probe("host.evicting");
    const Edit eviction = [order, &disk](pb::Disk& record) {
      evict(record, order, disk.numbered());
    };
    co_await update(owned, eviction, meta::era_of(order));
  }
  if (!owned->serving()) {
    co_await owned->until_serving_or_over();
    throw Error(Code::kStale, "the disk is no longer attached to {}", context_.host);
  }
  owned->enter(OwnedDisk::State::kLeaving);
  while (owned->connections > 0) co_await owned->changed.wait();
}

Task<std::optional<pb::Disk>> OwnedDisks::edit(DiskId disk, Edit change, bool surely) {
  for (;; co_await context_.env.sleep(kRetryPause)) {
    const auto found = held_.find(disk);
    const std::shared_ptr<OwnedDisk> owned = found == held_.end() ? nullptr : found->second;
    // Its claim may be opening an attachment.
    if (owned) co_await owned->until_opened_or_over();
    if (owned && !owned->is_over() && !owned->disk->has_ended()) {
      Result<> done;
      if (surely) done = co_await attempt(see_through(owned, owned->disk->refresh()));
      if (done) done = co_await attempt(see_through(owned, owned->disk->update(change)));
      if (done) co_return owned->disk->record();
      if (!owned->disk->has_ended()) throw Error(done.error());
      continue;
    }
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    std::optional<meta::Versioned<pb::Disk>> seen = co_await reader.get(meta::disks() / disk);
    if (!seen) co_return std::nullopt;
    const std::string before = seen->record.SerializeAsString();
    change(seen->record);
    const bool must_commit = surely && !seen->record.withheld();
    if (!must_commit && seen->record.SerializeAsString() == before) co_return seen->record;
    meta::Transaction transaction(context_.meta, meta::Urgency::kUrgent);
    transaction.expect(meta::disks() / disk, seen->revision);
    transaction.put(meta::disks() / disk, seen->record);
    const auto done = co_await attempt(transaction.commit());
    if (done && *done) co_return seen->record;
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

Task<> OwnedDisks::keep_reclaiming(Reclaim on_its_loop) {
  reclaim_on_its_loop_ = std::move(on_its_loop);
  tasks_.spawn(reclaim_after_silences());
  for (;;) {
    co_await reclaim();
    co_await context_.env.sleep(kReclaimEvery);
  }
}

// Commands do not wait for a silent host, so one that is back in touch reads its list at once.
Task<> OwnedDisks::reclaim_after_silences() {
  for (Time heard = kNever;; co_await context_.env.sleep(kLookForSilenceEvery)) {
    const Time before = std::exchange(heard, context_.links.directory().confirmed_at());
    if (before != Time::min() && before < heard && before + kOutOfTouch < heard)
      tasks_.spawn(reclaim());
  }
}

Task<> OwnedDisks::reclaim() {
  Result<std::vector<meta::Versioned<pb::DiskRef>>> refs;
  do {
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    refs = co_await attempt(reader.list(meta::owned_by(context_.host)));
  } while (!refs && refs.error().code() == Code::kStale);
  if (!refs) {
    spdlog::error("cannot list the disks of this host's last run: {}", refs.error().what());
    co_return;
  }
  std::vector<Task<>> takeovers;
  takeovers.reserve(refs->size());
  for (const auto& listed : *refs) takeovers.push_back(reclaim_on_its_loop_(listed));
  co_await run_all(context_.env, std::move(takeovers), kReclaimsAtOnce);
}

Task<> OwnedDisks::reclaim(meta::Versioned<pb::DiskRef> listed) {
  const auto& [ref, revision] = listed;
  if (ref.owner_session() != context_.session) {
    co_await take_back(ref.disk(), ref.owner_session());
  } else if (const auto held = find(ref.disk()); held && held->disk->revision() < revision) {
    // A command has changed the record, and could not say so.
    spawn_for(ref.disk(), catch_up(held));
  }
}

Task<> OwnedDisks::take_back(DiskId disk, SessionId from) {
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(from);
  co_await attempt(attach(order));
}

Task<> OwnedDisks::see_through(std::shared_ptr<OwnedDisk> owned, Task<> call) {
  const Promise<> done;
  tasks_.spawn(keeping(std::move(owned), relay(std::move(call), done)));
  co_await done.get();
}

void OwnedDisks::spawn_for(DiskId disk, Task<> work) {
  tasks_.spawn(keeping(ref(disk), std::move(work)));
}

Task<> OwnedDisks::open(OwnedDisk& owned, pb::AttachOrder order, Wish wish) {
  disk::TakeoverTimes::Stopwatch stopwatch(context_.env, takeover_times_);
  const bool is_of_lost_host = order.has_read_by_ns() || order.verdict().owner_session() != 0;
  const auto first = is_of_lost_host ? context_.recovery.go_first() : nullptr;
  owned.disk = std::make_unique<disk::Disk>(context_, co_await acquire(order, wish));
  owned.tenancy.emplace(tenancies_, *owned.disk);
  disk::Pause pause;
  if (wish.aim == Wish::kAttach)
    pause = [&] { return await_client(owned, wish.edit, order.names(), stopwatch); };
  co_await owned.disk->open(order.accept_loss(), meta::era_of(order), stopwatch, std::move(pause));
  owned.enter(OwnedDisk::State::kServing);
  owned.opened.set();
}

// The old owner is fenced, and nobody can read or write before the commit that follows.
Task<OwnedDisks::Edit> OwnedDisks::await_client(OwnedDisk& owned, Edit attach, uint32_t names,
                                                disk::TakeoverTimes::Stopwatch& stopwatch) {
  if (owned.wanted.is_ready() || !is_done(attach, owned.disk->record())) co_return {};
  Env& env = context_.env;
  const Time latest = env.now() + context_.recovery.longest_pause();
  const Duration patience = kClientComesWithin + kLaterForEachName * names;
  const auto deadline = [&] { return std::min(latest, attended_at + patience); };
  attended_at = env.now();
  owned.is_paused = true;
  owned.opened.set();
  while (!owned.wanted.is_ready() && env.now() < deadline())
    co_await attempt(owned.wanted.get(deadline()));
  owned.is_paused = false;
  stopwatch.end_phase("client");
  owned.wanted.set();
  const Edit opening = co_await owned.wanted.get();
  if (!opening) co_return {};
  probe("host.opened_with_epoch");
  co_return [&owned, opening = unless_it_throws(opening)](pb::Disk& record) {
    owned.is_joined = true;
    opening(record);
    owned.is_joined = false;
  };
}

std::shared_ptr<OwnedDisk> OwnedDisks::adopt(std::unique_ptr<disk::Disk> disk) {
  const DiskId id = disk->record().id();
  const auto owned = std::make_shared<OwnedDisk>();
  CHECK(held_.emplace(id, owned).second);
  owned->disk = std::move(disk);
  owned->tenancy.emplace(tenancies_, *owned->disk);
  owned->enter(OwnedDisk::State::kServing);
  owned->opened.set();
  spawn_for(id, keep(owned, id, std::nullopt));
  return owned;
}

// The whole stay of a disk on this loop.
Task<> OwnedDisks::keep(std::shared_ptr<OwnedDisk> owned, DiskId disk,
                        std::optional<Task<>> opening) {
  std::optional<Error> why;
  try {
    if (opening) co_await *std::exchange(opening, std::nullopt);
    why = co_await owned->disk->ended();
    if (why->code() != Code::kStale) spdlog::warn("{}", why->what());
  } catch (const Error& error) {
    why = error;
    owned->opened.fail(error);
  }
  held_.erase(disk);
  owned->enter(owned->yielded() ? OwnedDisk::State::kYielded : OwnedDisk::State::kGone);
  if (why->code() == Code::kUndecided) spawn_for(disk, take_back(disk, context_.session));
  if (why->code() == Code::kDamaged && down_.insert(disk).second) {
    spawn_for(disk, outlast_loss(disk));
  }
  if (is_stuck(why->code()) && owned->disk && owned->disk->record().loss().empty() &&
      unopened_.insert(disk).second) {
    spawn_for(disk, outlast_stuck_image(owned->disk->record()));
  }
}

// The disk is ours, and starts from a snapshot that is stuck in another disk's log, or lacks a key.
// Its own snapshots cannot be read until it has been opened.
Task<> OwnedDisks::outlast_stuck_image(pb::Disk record) {
  const DiskId disk = record.id();
  int looks = 0;  // since the last try
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(context_.session);
  for (Code why = Code::kNoSpace; is_stuck(why) || why == Code::kUnavailable;) {
    co_await context_.env.sleep(kBetweenLooksAtAnImage);
    // Every disk of the site may be waiting, and each try costs a commit.
    const bool lacks_copies =
        ++looks >= record.epochs_size() && disk::wants_recopying_unopened(context_.links, record);
    if (why == Code::kNoKey && !lacks_copies &&
        !co_await attempt(context_.keys.get({keys::name_of(record)}))) {
      continue;
    }
    const auto opened = co_await attempt(attach(order));
    if (opened) break;
    why = opened.error().code();
    looks = 0;
    meta::Reader reader(context_.meta);
    const auto seen = co_await attempt(reader.get(meta::disks() / disk));
    if (seen && *seen) record = (*seen)->record;
  }
  unopened_.erase(disk);
}

// The records may only have been out of reach, or unreadable for a while. Only a takeover can tell.
Task<> OwnedDisks::outlast_loss(DiskId disk) {
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(context_.session);
  for (Backoff backoff = kBetweenLooksAtALoss;;) {
    co_await backoff.wait(context_.env);
    meta::Reader reader(context_.meta);
    const auto seen = co_await attempt(reader.get(meta::disks() / disk));
    if (!seen) continue;
    if (!*seen || (*seen)->record.owner_session() != context_.session ||
        (*seen)->record.loss().empty()) {
      break;
    }
    probe("host.looked_again_at_loss");
    co_await attempt(attach(order));
  }
  down_.erase(disk);
}

Task<disk::Claim> OwnedDisks::acquire(pb::AttachOrder order, Wish wish) {
  Asking asking{.unwanted = wish.unwanted};
  for (bool may_have_claimed = false;;) {
    Result<std::optional<disk::Claim>> claim =
        co_await attempt(try_to_acquire(order, asking, wish.edit));
    if (claim && *claim) co_return std::move(**claim);
    order.clear_records();
    if (!claim && claim.error().code() != Code::kUndecided) {
      if (std::exchange(asking.unanswered, 0) > 0) {
        if (!co_await meta::withdraw_requests(context_.meta, order.disk())) continue;
      }
      throw may_have_claimed && is_operators(order) ? left_open(claim.error()) : claim.error();
    }
    if (!claim) may_have_claimed = true;
    co_await context_.env.sleep(kRetryPause);
  }
}

// Gives nothing if the disk's record must be read again.
Task<std::optional<disk::Claim>> OwnedDisks::try_to_acquire(const pb::AttachOrder& order,
                                                            Asking& asking, const Edit& edit) {
  co_await context_.links.wait_for_log_set();
  auto reader = meta::Reader::knowing(context_.meta, meta::Urgency::kUrgent, order.records());
  auto seen = co_await reader.get(meta::disks() / order.disk());
  if (!seen) throw Error(Code::kNotFound, "the disk has been removed");
  const pb::Disk& disk = seen->record;

  co_await meta::check_era(reader, meta::era_of(order));
  if (order.has_meant()) check_meant(disk, order.meant());
  const bool mine = disk.owner_session() == context_.session;
  const bool moved = order.take_from() != disk.owner_session() ||
                     (order.has_term() && order.term() != disk.term());
  if (order.take_from() != 0 && moved && !mine) {
    throw Error(Code::kStale, "disk {} has changed hands", disk.name());
  }
  if (disk.withheld()) throw meta::not_given(disk.name(), context_.host);
  const auto has_verdict = [&] {
    return is_fresh(order.verdict(), context_.env, context_.session);
  };
  const bool by_verdict = !disk.owner().empty() && disk.owner() != context_.host &&
                          order.verdict().owner_session() == disk.owner_session() && has_verdict();
  if (disk.owner() == context_.host) {
    const auto registered = co_await reader.get(meta::hosts() / context_.host);
    if (registered && registered->record.session() != context_.session) {
      // Or recovered metadata names an earlier run. The host soon registers again, or stops.
      throw Error(Code::kUnavailable, "another process is registered as {}", context_.host);
    }
  } else if (!disk.owner().empty() && order.take_from() == 0 && !by_verdict) {
    if (co_await ask_for(network_, uplink_, disk, order, asking) == Handover::kReleased)
      co_return std::nullopt;
  }
  // A claim that came to nothing would foil that of a host which has the keys.
  if (mine && unopened_.contains(disk.id()) &&
      !disk::wants_recopying_unopened(context_.links, disk))
    co_await disk::obtain_keys_of(context_, disk);
  std::optional<uint32_t> strikes;
  if (order.has_read_by_ns()) {
    strikes = order.strikes();
  } else if (context_.crashed_at != 0 && disk.owner() == context_.host && !mine &&
             !order.has_era() && !is_operators(order)) {
    strikes = co_await strikes_after_crash(context_, reader, disk);
  }
  const LayerId top = disk.layer();
  // It runs just before the commit is sent.
  const Edit joined = [&, wished = unless_it_throws(edit)](pb::Disk& record) {
    const bool is_late =
        order.has_read_by_ns() && !mine && context_.env.now() > Time(Duration(order.read_by_ns()));
    if (is_late || (by_verdict && !has_verdict())) {
      throw Error(Code::kStale, "{} has come to the order too late", context_.host);
    }
    wished(record);
  };
  Result<std::optional<disk::Claim>> claim = co_await attempt(
      disk::claim(context_, reader, std::move(*seen), meta::era_of(order), joined, strikes));
  if (!claim && claim.error().code() == Code::kBusy) {
    co_await disk::require_no_lasting_obstacle(context_.meta, top);
    held_.at(order.disk())->awaits_image = true;
  }
  co_return unwrap(std::move(claim));
}

}  // namespace millpond::host
