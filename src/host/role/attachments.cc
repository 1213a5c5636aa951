#include "host/role/attachments.h"

#include <spdlog/spdlog.h>

#include "host/disk/obstacles.h"
#include "host/role/client.h"
#include "protocol/meta/barring.h"
#include "protocol/meta/migration.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::host {
namespace {

constexpr size_t kReclaimsAtOnce = 64;
constexpr Duration kReclaimEvery = 30s;
constexpr Duration kOutOfTouch = 5s;
constexpr Duration kTimeLeavesEvery = 400ms;
constexpr Duration kCutPatience = 500ms;
constexpr Duration kAbandonedFor = 5s;
constexpr Duration kRetryPause = 10ms;
constexpr Duration kBetweenLooksAtAnImage = 5s;
constexpr Backoff kBetweenLooksAtALoss(2s, 20s);

Task<> keeping(std::shared_ptr<Attachment> /*alive*/, Task<> call) { co_await call; }

bool is_operators(const pb::AttachOrder& order) {
  return order.has_unbar_before() || order.accept_loss();
}

meta::Withdrawals withdrawals_of(const pb::DetachOrder& order) {
  return order.has_withdrawals() ? meta::Withdrawals(order.withdrawals()) : std::nullopt;
}

Attachments::Edit unless_it_throws(Attachments::Edit edit) {
  return [edit = std::move(edit)](pb::Disk& disk) {
    if (!edit) return;
    try {
      pb::Disk edited = disk;
      edit(edited);
      disk = std::move(edited);
    } catch (const Error&) {
      probe("host.claimed_without_hold");
    }
  };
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

void evict(pb::Disk& disk, const pb::DetachOrder& order) {
  if (order.has_meant()) check_meant(disk, order.meant());
  for (pb::Hold& hold : *disk.mutable_holds())
    (order.bar() ? meta::take : meta::suspend)(disk, hold);
}

Task<> catch_up(std::shared_ptr<Attachment> attachment) {
  co_await attempt(attachment->disk->refresh());
}

// What keeps a disk from opening while its image is in a log that lacks room, or records.
bool is_stuck(Code why) { return why == Code::kNoSpace || why == Code::kDamaged; }

}  // namespace

void Attachments::add_figures(pb::Figures& figures) const {
  for (const auto& [id, attachment] : held_) {
    if (attachment->disk) *figures.add_disks() = attachment->disk->figures();
  }
}

std::shared_ptr<Attachment> Attachments::find(DiskId disk) const {
  const auto found = held_.find(disk);
  return found != held_.end() && found->second->serving() ? found->second : nullptr;
}

std::shared_ptr<Attachment> Attachments::find(const std::string& name) const {
  for (const auto& [id, attachment] : held_) {
    if (attachment->serving() && attachment->surely_has_name(name)) return attachment;
  }
  return nullptr;
}

std::optional<Seq> Attachments::last_record(const pb::Disk& disk) const {
  if (disk.epochs().empty()) return disk.destaged();
  const auto found = held_.find(disk.id());
  if (found == held_.end() || found->second->is_opening() ||
      found->second->disk->record().term() != disk.term()) {
    return std::nullopt;
  }
  return found->second->disk->numbered();
}

Task<std::shared_ptr<Attachment>> Attachments::attach(pb::AttachOrder order, Wish wish) {
  for (Backoff backoff(5ms, 200ms);;) {
    const auto [entry, fresh] = held_.try_emplace(order.disk());
    if (fresh) {
      entry->second = std::make_shared<Attachment>();
      tasks_.spawn(keep(entry->second, order, wish));
    }
    const std::shared_ptr<Attachment> attachment = entry->second;
    const auto opened = co_await attempt(attachment->opened.get());
    // An operator's order has been carried out, even if the disk is already on its way elsewhere.
    const bool obeyed = fresh && is_operators(order);
    if (opened && (attachment->serving() || obeyed)) co_return attachment;
    if (attachment->awaits_image) {
      probe("host.waited_for_image");
      co_await backoff.wait(context_.env);
      continue;
    }
    // Somebody else's failure may not be ours: their order may have been weaker.
    if (!opened && fresh) {
      const bool claimed = obeyed && attachment->disk;
      throw claimed ? left_open(opened.error()) : opened.error();
    }
    co_await attachment->until_serving_or_over();
  }
}

Task<std::shared_ptr<Attachment>> Attachments::owned(DiskId disk) {
  if (std::shared_ptr<Attachment> attachment = find(disk)) co_return attachment;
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

Task<std::shared_ptr<Attachment>> Attachments::visited(DiskId disk, uint64_t migration) {
  Result<std::shared_ptr<Attachment>> found = co_await attempt(owned(disk));
  // A disk that is down may serve again, so its reads must not fail as a bad block's do.
  if (!found && found.error().code() == Code::kDamaged) {
    throw Error(Code::kUnavailable, "{}", found.error().what());
  }
  const std::shared_ptr<Attachment> attachment = unwrap(std::move(found));
  const pb::Disk& record = attachment->disk->record();
  if (!meta::admits(record, migration)) {
    co_await see_through(attachment, attachment->disk->refresh());
    if (!meta::admits(record, migration)) throw meta::migration_over(record);
  }
  if (!attachment->serving() || attachment->disk->is_on_detour()) {
    throw Error(Code::kStale, "the disk is not serving on {}", context_.host);
  }
  co_return attachment;
}

// The commit decides between this and a cancellation. It takes the source's hold, so that the
// source cannot reconnect and take the disk back before the destination has claimed it.
Task<> Attachments::give_way(pb::DetachOrder order) {
  const uint64_t migration = order.migration();
  const std::shared_ptr<Attachment> attachment = co_await visited(order.disk(), migration);
  co_await attachment->disk->amend([&](pb::Disk& record) {
    if (!meta::is_pending(record, migration)) throw meta::migration_over(record);
    meta::check_not_withdrawn(record, withdrawals_of(order));
    meta::take_holds(record, record.migration().to());
  });
  if (!attachment->serving()) {
    co_await attachment->until_serving_or_over();
    throw Error(Code::kStale, "the disk was leaving {}", context_.host);
  }
  probe("host.gave_way");
  attachment->enter(Attachment::State::kYielding);
  const Result<> done = co_await attempt(attachment->disk->detach());
  if (!attachment->disk->has_ended()) abandon(*attachment->disk);
  unwrap(done);
}

Task<> Attachments::detach(pb::DetachOrder order) {
  if (order.migration() != 0) co_return co_await give_way(std::move(order));
  if (order.discard() && co_await abandon_unopened(order)) co_return;
  const std::shared_ptr<Attachment> attachment = co_await owned(order.disk());
  disk::Disk& disk = *attachment->disk;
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
  co_await close_connections(attachment, order);
  if (order.discard()) co_return abandon(disk);
  const Result<> done = co_await attempt(disk.detach(meta::era_of(order), withdrawals_of(order)));
  if (!disk.has_ended()) {
    probe("host.detach_called_off");
    attachment->enter(Attachment::State::kServing);
  }
  unwrap(done);
}

// A disk with no attachment is served again only in a later term, which the command's commit would
// notice. So it may be discarded without being opened.
Task<bool> Attachments::abandon_unopened(const pb::DetachOrder& order) {
  const DiskId disk = order.disk();
  while (held_.contains(disk) && held_.at(disk)->is_opening()) {
    const std::shared_ptr<Attachment> attachment = held_.at(disk);
    co_await attachment->changed.wait();
  }
  if (held_.contains(disk) || !unopened_.contains(disk)) co_return false;
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  co_await meta::check_era(reader, meta::era_of(order));
  const auto seen = co_await reader.get(meta::disks() / disk);
  if (!seen || seen->record.owner_session() != context_.session ||
      seen->record.term() != order.term() || held_.contains(disk)) {
    throw Error(Code::kStale, "the disk has changed hands");
  }
  tasks_.spawn(follow_abandoned(seen->record));
  co_return true;
}

void Attachments::abandon(disk::Disk& disk) {
  probe("host.abandoned");
  disk.abandon();
  tasks_.spawn(follow_abandoned(disk.record()));
}

// Frees the logs as soon as the command has committed, and takes the disk back if it is still ours.
Task<> Attachments::follow_abandoned(pb::Disk before) {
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

// Leaves the attachment leaving, with no connection.
Task<> Attachments::close_connections(std::shared_ptr<Attachment> attachment,
                                      const pb::DetachOrder& order) {
  disk::Disk& disk = *attachment->disk;
  const auto refused = [&] { return attachment->connections > 0 && !order.force(); };
  const Time deadline = context_.env.now() + kClientGrace;
  while (refused() && co_await attachment->changed.wait_until(deadline)) {
  }
  if (refused()) {
    // The refusal must not come from an owner that has been replaced without knowing it.
    co_await disk.refresh();
    throw in_use(disk.record(), context_.host, nullptr, true, order.overtaken());
  }
  // Another host erases its own clients' holds without telling the owner.
  if (order.has_meant() && attachment->serving()) co_await disk.refresh();
  // Before a client is cut off, so that a command which fails here has disturbed nobody.
  if (order.force() && attachment->serving()) {
    probe("host.evicting");
    co_await disk.update([&](pb::Disk& record) { evict(record, order); }, meta::era_of(order));
  }
  if (!attachment->serving()) {
    co_await attachment->until_serving_or_over();
    throw Error(Code::kStale, "the disk is no longer attached to {}", context_.host);
  }
  attachment->enter(Attachment::State::kLeaving);
  while (attachment->connections > 0) co_await attachment->changed.wait();
}

Task<std::optional<pb::Disk>> Attachments::edit(DiskId disk, Edit change, bool surely) {
  for (;; co_await context_.env.sleep(kRetryPause)) {
    const auto found = held_.find(disk);
    const std::shared_ptr<Attachment> attachment = found == held_.end() ? nullptr : found->second;
    // Its claim may be committing a hold.
    while (attachment && attachment->is_opening()) co_await attachment->changed.wait();
    if (attachment && !attachment->is_over() && !attachment->disk->has_ended()) {
      Result<> done;
      if (surely) done = co_await attempt(see_through(attachment, attachment->disk->refresh()));
      if (done) done = co_await attempt(see_through(attachment, attachment->disk->update(change)));
      if (done) co_return attachment->disk->record();
      if (!attachment->disk->has_ended()) throw Error(done.error());
      continue;
    }
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    std::optional<meta::Versioned<pb::Disk>> seen = co_await reader.get(meta::disks() / disk);
    if (!seen) co_return std::nullopt;
    const std::string before = seen->record.SerializeAsString();
    change(seen->record);
    if (!surely && seen->record.SerializeAsString() == before) co_return seen->record;
    meta::Transaction transaction(context_.meta, meta::Urgency::kUrgent);
    transaction.expect(meta::disks() / disk, seen->revision);
    transaction.put(meta::disks() / disk, seen->record);
    const auto done = co_await attempt(transaction.commit());
    if (done && *done) co_return seen->record;
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

Task<> Attachments::keep_reclaiming() {
  tasks_.spawn(keep_timing_leaves());
  for (;;) {
    co_await reclaim();
    co_await context_.env.sleep(kReclaimEvery);
  }
}

// From when this host first sees each, since clocks need not agree.
Task<> Attachments::keep_timing_leaves() {
  std::map<std::pair<DiskId, uint64_t>, Time> lapses;
  for (Time heard = kNever;; co_await context_.env.sleep(kTimeLeavesEvery)) {
    // Commands do not wait for a silent host, so one that is back in touch reads its list at once.
    const Time before = std::exchange(heard, context_.links.directory().confirmed_at());
    if (before != Time::min() && before < heard && before + kOutOfTouch < heard)
      tasks_.spawn(reclaim());
    const Time now = context_.env.now();
    const auto known = std::exchange(lapses, {});
    std::vector<Task<>> endings;
    for (const auto& [id, attachment] : held_) {
      if (!attachment->serving()) continue;
      const pb::Disk& disk = attachment->disk->record();
      if (disk.migration().to().empty()) continue;
      const std::pair leave(id, disk.migration().id());
      lapses[leave] = known.contains(leave) ? known.at(leave) : now + meta::kLeaveSeconds * 1s;
      if (now >= lapses[leave]) endings.push_back(end_leave(attachment, leave.second));
    }
    co_await run_all(context_.env, std::move(endings), kReclaimsAtOnce);
  }
}

Task<> Attachments::end_leave(std::shared_ptr<Attachment> attachment, uint64_t migration) {
  const Edit end = [migration](pb::Disk& record) {
    if (meta::is_pending(record, migration) && !meta::is_visited(record)) {
      record.mutable_migration()->clear_to();
    }
  };
  co_await attempt(attachment->disk->update(end));
}

Task<> Attachments::reclaim() {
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
  for (const auto& [ref, revision] : *refs) {
    if (ref.owner_session() != context_.session) {
      takeovers.push_back(take_back(ref.disk(), ref.owner_session()));
    } else if (const auto held = find(ref.disk()); held && held->disk->revision() < revision) {
      // A command has changed the record, and could not say so.
      tasks_.spawn(catch_up(held));
    }
  }
  co_await run_all(context_.env, std::move(takeovers), kReclaimsAtOnce);
}

Task<> Attachments::take_back(DiskId disk, SessionId from) {
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(from);
  co_await attempt(attach(order));
}

Task<> Attachments::see_through(std::shared_ptr<Attachment> attachment, Task<> call) {
  const Promise<> done;
  tasks_.spawn(keeping(std::move(attachment), relay(std::move(call), done)));
  co_await done.get();
}

// The whole life of an attachment.
Task<> Attachments::keep(std::shared_ptr<Attachment> attachment, pb::AttachOrder order, Wish wish) {
  std::optional<Error> why;
  try {
    attachment->disk = std::make_unique<disk::Disk>(context_, co_await acquire(order, wish));
    co_await attachment->disk->open(order.accept_loss(), meta::era_of(order));
    attachment->enter(Attachment::State::kServing);
    attachment->opened.set();
    why = co_await attachment->disk->ended();
    if (why->code() != Code::kStale) spdlog::warn("{}", why->what());
  } catch (const Error& error) {
    why = error;
    attachment->opened.fail(error);
  }
  held_.erase(order.disk());
  attachment->enter(attachment->yielded() ? Attachment::State::kYielded : Attachment::State::kGone);
  if (why->code() == Code::kUndecided) tasks_.spawn(take_back(order.disk(), context_.session));
  if (why->code() == Code::kDamaged && down_.insert(order.disk()).second) {
    tasks_.spawn(outlast_loss(order.disk()));
  }
  if (is_stuck(why->code()) && attachment->disk && attachment->disk->record().loss().empty() &&
      unopened_.insert(order.disk()).second) {
    tasks_.spawn(outlast_stuck_image(order.disk()));
  }
}

// The disk is ours, and starts from a snapshot that is stuck in another disk's log. Its own
// snapshots cannot be read until it has been opened.
Task<> Attachments::outlast_stuck_image(DiskId disk) {
  pb::AttachOrder order;
  order.set_disk(disk);
  order.set_take_from(context_.session);
  for (Code why = Code::kNoSpace; is_stuck(why) || why == Code::kUnavailable;) {
    co_await context_.env.sleep(kBetweenLooksAtAnImage);
    const auto opened = co_await attempt(attach(order));
    if (opened) break;
    why = opened.error().code();
  }
  unopened_.erase(disk);
}

// The records may only have been out of reach, or unreadable for a while. Only a takeover can tell.
Task<> Attachments::outlast_loss(DiskId disk) {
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

Task<disk::Claim> Attachments::acquire(pb::AttachOrder order, Wish wish) {
  Asking asking{.unwanted = wish.unwanted};
  for (bool may_have_claimed = false;;) {
    Result<std::optional<disk::Claim>> claim =
        co_await attempt(try_to_acquire(order, asking, wish.edit));
    if (claim && *claim) co_return std::move(**claim);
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
Task<std::optional<disk::Claim>> Attachments::try_to_acquire(const pb::AttachOrder& order,
                                                             Asking& asking, const Edit& edit) {
  co_await context_.links.wait_for_log_set();
  meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
  auto seen = co_await reader.get(meta::disks() / order.disk());
  if (!seen) throw Error(Code::kNotFound, "the disk has been removed");
  const pb::Disk& disk = seen->record;

  co_await meta::check_era(reader, meta::era_of(order));
  if (order.has_unbar_before()) meta::check_may_unbar(disk, context_.host, order.unbar_before());
  if (order.has_meant()) check_meant(disk, order.meant());
  const bool mine = disk.owner_session() == context_.session;
  const bool moved = order.take_from() != disk.owner_session() ||
                     (order.has_term() && order.term() != disk.term());
  if (order.take_from() != 0 && moved && !mine) {
    throw Error(Code::kStale, "disk {} has changed hands", disk.name());
  }
  if (disk.owner() == context_.host) {
    const auto registered = co_await reader.get(meta::hosts() / context_.host);
    if (registered && registered->record.session() != context_.session) {
      throw Error(Code::kBusy, "another process has started as {}", context_.host);
    }
  } else if (!disk.owner().empty() && order.take_from() == 0) {
    if (co_await ask_for(network_, uplink_, disk, order, asking) == Handover::kReleased)
      co_return std::nullopt;
  }
  const LayerId top = disk.layer();
  const Edit joined = unless_it_throws(edit);
  Result<std::optional<disk::Claim>> claim = co_await attempt(disk::claim(
      context_, reader, std::move(*seen), order.has_unbar_before(), meta::era_of(order), joined));
  if (!claim && claim.error().code() == Code::kBusy) {
    co_await disk::require_no_lasting_obstacle(context_.meta, top);
    held_.at(order.disk())->awaits_image = true;
  }
  co_return unwrap(std::move(claim));
}

}  // namespace millpond::host
