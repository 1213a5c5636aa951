#include "host/disk/disk.h"

#include <absl/cleanup/cleanup.h>

#include "host/disk/log_holders.h"
#include "host/disk/recopying.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/rewrite.h"
#include "storage/pool/writer.h"

namespace millpond::disk {
namespace {

// Records that have lost a copy wait no longer for their destage to begin, whatever else is to do.
constexpr Duration kLongestSpread = 20s;

// Whether a takeover would find every record, and so has no need of this host's memory.
bool has_witnesses(const appender::Links& links, const pb::Disk& disk) {
  const auto is_lost = [&](const pb::Member& member) {
    const pb::NodeView* view = links.directory().node(member.node());
    return view == nullptr || view->node().boot() != member.boot() ||
           !links.responsive(member.node());
  };
  return std::ranges::all_of(disk.epochs(), [&](const pb::Epoch& epoch) {
    return std::ranges::count_if(epoch.members(), is_lost) < links.copies();
  });
}

}  // namespace

Disk::Disk(Context& context, Claim claim, std::optional<Tail> tail)
    : context_(context),
      needs_recovery_(claim.needs_recovery),
      claimed_(std::move(claim.reader)),
      turnstile_(context.env, context.links.credits(), context.pool_guard, claim.disk.record.id()),
      ownership_(
          context, std::move(claim.disk), [this] { turnstile_.set_limits(record().limits()); },
          [this] { on_end(); }),
      meter_(context.env, record(), context.reads, context.writes, &context.slow),
      stack_(context, ownership_, std::move(claim.layers)),
      tail_(tail ? std::move(*tail) : Tail(context.tails, record().destaged())),
      straight_(context, ownership_, stack_),
      destager_(context, ownership_, stack_, tail_, straight_, [this] { on_destaged(); }),
      reading_{context, ownership_, stack_, tail_, boots_},
      tasks_(context.env) {}

Task<> Disk::open(bool accept_loss, meta::Era era, TakeoverTimes::Stopwatch stopwatch) {
  context_.pool.connect_ahead();
  Recovered recovered;
  if (needs_recovery_) {
    stopwatch.end_phase("claim");
    recovered = co_await recover(context_, ownership_, accept_loss, era);
    stopwatch.end_phase("survey");
  }
  has_recovered_ = true;
  for (const log::Record& record : recovered.records) tail_.add(record);
  straight_.inherit(tail_.last());
  const Result<> has_key = co_await attempt(obtain_key());
  if (!has_key && has_key.error().code() == Code::kNoKey && needs_recovery_) {
    co_await recopy_unopened(context_, ownership_, recovered);
  }
  unwrap(has_key);
  co_await stack_.open(std::move(*claimed_));
  claimed_.reset();
  tasks_.spawn(destager_.run());
  if (needs_recovery_) {
    stopwatch.end_phase("chain");
    co_await begin_first_epoch(context_, ownership_, recovered, [this] { destager_.hurry(); });
    stopwatch.end_phase("epoch");
  }
  ownership_.check();
  begin_serving();
  // A disk that is taken over usually has a guest that is running.
  if (!needs_recovery_) boots_.expect();
}

void Disk::begin_serving() {
  turnstile_.set_limits(record().limits());
  appender_.emplace(
      context_.links, record().id(), *record().epochs().rbegin(), tail_.last(),
      appender::Appender::Events{.acknowledged = std::bind_front(&Disk::on_acknowledged, this),
                                 .fenced = [this] { ownership_.end_by_takeover(); },
                                 .spoiled = std::bind_front(&Ownership::end, &ownership_),
                                 .destage_wanted = [this] { destager_.on_log_asks(); }});
  // Recovered records may have lost a copy along with their host.
  tasks_.spawn(destage_in_turn(tail_.last(), context_.env.now() + kLongestSpread));
  tasks_.spawn(keep_epoch_current());
  tasks_.spawn(keep_recopying(context_, ownership_, [this] { return tail_.last(); }));
  if (record().tenant() == packing::kDefaultTenant) tasks_.spawn(change_to_second_key());
}

Task<Rope> Disk::read(uint64_t offset, uint64_t length, admission::Position position) {
  Meter::Request request = meter_.begin_read();
  if (!turnstile_.reads_are_free()) {
    co_await turnstile_.admit_read(length, position);
    request.note_admitted();
  }
  const uint64_t renewal = appender_->ask_to_confirm();
  if (!has_lease()) co_await appender_->wait_for_lease(renewal);
  // The logs answer meanwhile. An error waits for them too: a new owner may have freed the blocks.
  Result<Rope> data = co_await attempt(reading_.read(offset, length));
  if (!appender_->is_granted(renewal)) co_await appender_->wait_for_lease(renewal);
  if (data) request.finish(length);
  co_return unwrap(std::move(data));
}

Task<std::vector<nbd::Run>> Disk::allocation(uint64_t offset, uint64_t length) {
  co_await appender_->wait_for_lease();
  co_return co_await reading_.allocation(offset, length);
}

Task<> Disk::carry_out(Arrival write, admission::Position position) {
  Meter::Request request = meter_.begin_write();
  const Straight::Share queued = straight_.note_write(write.offset(), write.size());
  const bool goes_straight = straight_.suits(write.offset(), write.size());
  const auto position_at = [&](uint64_t done) {
    const uint64_t after = write.size() - done - write.header(done).length;
    return admission::Position{position.before + done, after + position.after};
  };
  // A write that is held back costs no work, and no second buffer, meanwhile.
  for (uint64_t done = 0; done < write.size(); done += log::kMaxRecordBytes) {
    if (turnstile_.writes_are_free()) continue;
    co_await turnstile_.pass(write.header(done), position_at(done));
    request.note_admitted();
  }
  const int counted = ownership_.uses_second_key() ? 0 : 1;
  first_key_writes_ += counted;
  const absl::Cleanup uncount = [this, counted] { first_key_writes_ -= counted; };
  if (!try_pack(write)) co_await pack_on_workers(write);
  Seq last = goes_straight ? co_await append_straight(write, request, position) : 0;
  for (uint64_t done = 0; !goes_straight && done < write.size(); done += log::kMaxRecordBytes) {
    const Result<Seq> seq =
        co_await attempt(append(write.record(done), request, position_at(done)));
    // Nothing of a write may take effect after its answer, even if that is a refusal.
    if (!seq) co_await appender_->wait_for(last);
    last = unwrap(seq);
  }
  co_await appender_->wait_for(last);
  request.finish(write.size());
}

Task<Seq> Disk::append(log::Record record, Meter::Request& request, admission::Position position,
                       admission::Need need) {
  if (!turnstile_.try_take_room(record.header, need)) {
    co_await turnstile_.take_room(record.header, need);
    request.note_admitted();
  }
  if (!can_number(record.header)) co_await await_number(request, record.header);
  check_staying(position.before);
  co_return appender_->append(std::move(record));
}

bool Disk::is_within_bounds(log::Kind kind) const {
  return !paused_ && appender_->has_room() && !destager_.tail_is_full(kind);
}

bool Disk::can_number(const log::RecordHeader& header) {
  if (ownership_.has_ended()) return true;
  return is_within_bounds(header.kind) &&
         (header.kind == log::Kind::kZero || appender_->find_log_room(header.data_bytes()));
}

bool Disk::can_number_unawaited() const {
  return !has_ended() && !leaving_ && is_within_bounds(log::Kind::kWrite);
}

Task<> Disk::await_number(Meter::Request& request, log::RecordHeader header) {
  const TimedWait timed(context_.env, {.queue = Queue::kTail, .disk = record().id()});
  const log::Kind kind = header.kind;
  while (!can_number(header)) {
    if (kind != log::Kind::kZero && context_.pool_guard.refuses()) {
      probe("admission.no_space");
      throw admission::pool_is_full();
    }
    if (is_within_bounds(kind)) {
      probe("disk.waited_for_log_room");
      co_await context_.links.room_promised().wait_until(context_.links.next_renewal());
      request.note_admitted();
      continue;
    }
    destager_.check_map();
    if (tail_.has_too_many_records()) destager_.hurry();
    const bool backpressure = destager_.tail_is_full(kind);
    // The tail may grow once the metadata is found to be away, or the pool to lack room.
    co_await progress_.wait_until(backpressure ? context_.env.now() + 1s : kNever);
    if (backpressure) request.note_admitted();
  }
}

// A request that is partly numbered can be neither refused nor finished.
void Disk::check_staying(uint64_t bytes_numbered) const {
  if (!leaving_) return;
  throw Error(bytes_numbered == 0 ? Code::kDenied : Code::kFenced, "the disk is leaving this host");
}

void Disk::on_acknowledged(log::Record record, appender::Holders holders) {
  context_.totals.written_bytes +=
      record.header.kind == log::Kind::kZero ? 0 : record.header.length;
  if (record.header.kind == log::Kind::kPointer)
    context_.totals.straight_bytes += record.header.length;
  tail_.add(std::move(record), holders);
  destager_.on_record();
  progress_.notify_all();
}

void Disk::on_destaged() {
  // The next batch would put later writes into the view.
  const bool passed_shown_cut = shown_cut_ != 0 && cut_of(shown_cut_) == nullptr;
  if (stack_.filling().record.id() == detour_ || passed_shown_cut) {
    probe("disk.detour_ended");
    ownership_.end(Error(Code::kUndecided, "disk {} has destaged its snapshots", record().name()));
  }
  turnstile_.note_destaged(tail_.destaged(), destager_.backlog());
  progress_.notify_all();
}

void Disk::on_end() {
  turnstile_.close();
  if (appender_) appender_->stop();
  progress_.notify_all();
}

Task<pb::Cleaned> Disk::clean(pb::Cleaning order) {
  // It holds up other disks' orders, and then this disk's destage, but only while the manager
  // waits.
  Env& env = context_.env;
  const Time deadline = env.now() + cleaner::kWorkTimeout;
  const auto in_time = [&]<class T>(Task<T> task) {
    return with_timeout(env, deadline - env.now(), std::move(task));
  };
  Semaphore::Permit memory =
      co_await in_time(context_.cleaning.acquire(cleaner::memory_for(order)));
  const Semaphore::Permit writing = co_await in_time(destager_.exclude());
  ownership_.check();
  if (order.layer() != stack_.filling().record.id()) {
    throw Error(Code::kStale, "disk {} is filling another layer", record().name());
  }
  pool::Writer writer(context_.pool, stack_.next_segment(), pool::Purpose::kUpkeep);
  meta::Transaction prepared(context_.meta);
  cleaner::Rewritten next =
      co_await in_time(cleaner::rewrite({context_.pool, context_.pages, context_.meta},
                                        stack_.filling().record, order, writer, prepared));
  memory = {};
  co_await commit_filling(std::move(next.layer), writer, prepared);
  context_.totals.cleaned_bytes += next.cleaned.written_bytes();
  co_return std::move(next.cleaned);
}

Task<> Disk::commit_filling(pb::Layer layer, pool::Writer& writer, meta::Transaction& prepared) {
  writer.prepare_commit(prepared, layer);
  stack_.put_filling(prepared, layer);

  const Ownership::Lock lock = co_await ownership_.lock();
  const auto edit = [&](pb::Disk& /*disk*/, meta::Transaction& transaction) {
    transaction.include(prepared);
  };
  const std::optional<Revision> revision =
      co_await ownership_.commit(lock, meta::Urgency::kNormal, edit);
  if (!revision) {
    writer.discard();
    throw Error(Code::kStale, "the metadata changed during cleaning");
  }
  co_await stack_.replace(lock, {std::move(layer), *revision});
}

Task<> Disk::refresh() { co_await ownership_.refresh(co_await ownership_.lock()); }

Task<> Disk::amend(std::function<void(pb::Disk&)> change, meta::Era era) {
  co_await amend(co_await ownership_.lock(), std::move(change), era);
}

Task<> Disk::update(std::function<void(pb::Disk&)> change, meta::Era era) {
  const Ownership::Lock lock = co_await ownership_.lock();
  ownership_.check();
  pb::Disk changed = record();
  change(changed);
  if (changed.SerializeAsString() == record().SerializeAsString()) co_return;
  co_await amend(lock, std::move(change), era);
}

Task<> Disk::amend(const Ownership::Lock& lock, std::function<void(pb::Disk&)> change,
                   meta::Era era) {
  const auto edit = [&](pb::Disk& disk, meta::Transaction& transaction) {
    change(disk);
    meta::expect_era(transaction, era);
  };
  if (!co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit)) {
    throw Error(Code::kStale, "the command has been interrupted");
  }
}

bool Disk::is_drained() const {
  return appender_->numbered() == appender_->acknowledged() && !destager_.has_work();
}

Task<bool> Disk::settle() {
  if (destager_.has_work()) destager_.hurry();
  co_await boots_.finish();
  co_return is_drained();
}

Task<> Disk::end_epochs() {
  const Ownership::Lock lock = co_await ownership_.lock();
  const absl::Cleanup leave = [this] { abandon(); };
  // A snapshot's cut may count on a record that has yet to be acknowledged.
  if (appender_->numbered() != appender_->acknowledged()) co_return;
  // The next owner will wait for no lease, so this one ends first.
  appender_->stop();
  const auto edit = [end = appender_->acknowledged()](pb::Disk& disk, meta::Transaction&) {
    for (pb::Epoch& epoch : *disk.mutable_epochs()) {
      if (!epoch.has_end()) epoch.set_end(end);
    }
  };
  co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit);
  probe("disk.epochs_ended");
}

Task<> Disk::detach(meta::Era era, meta::Withdrawals withdrawals, bool for_host) {
  Env& env = context_.env;
  // A takeover costs a lease. One that loses its claim to a commit of the destage asks again.
  const Time slow_at =
      env.now() + (env.now() < found_slow_to_leave_ + log::kLease ? 0s : log::kLease);
  leaving_ = true;
  const absl::Cleanup stay = [this] { leaving_ = ownership_.has_ended(); };
  if (!for_host) co_await boots_.finish();
  const auto edit = [&](pb::Disk& disk, meta::Transaction& transaction) {
    meta::check_not_withdrawn(disk, withdrawals);
    meta::expect_era(transaction, era);
    disk.set_term(disk.term() + 1);
    disk.clear_owner();
    disk.clear_owner_session();
    disk.clear_epochs();
    transaction.erase(meta::owned_by(context_.host) / disk.id());
    pb::Layer layer = stack_.filling().record;
    meta::next_term(layer);
    // No pointer is left in any log, and none will be numbered.
    layer.set_straight_term(layer.term());
    layer.clear_straight_floor();
    stack_.put_filling(transaction, layer);
  };
  for (;;) {
    while (!is_drained()) {
      ownership_.check();
      if (const std::optional<Error> obstacle = destager_.obstacle()) {
        probe("disk.detach_obstructed");
        throw Error(Code::kNoSpace, "disk {} stays on {}, since its log cannot be destaged: {}",
                    record().name(), context_.host, obstacle->what());
      }
      if (for_host && env.now() >= slow_at && has_witnesses(context_.links, record())) {
        probe("disk.left_with_its_tail");
        found_slow_to_leave_ = env.now();
        throw Error(Code::kNoSpace, "disk {} is slow to destage", record().name());
      }
      destager_.hurry();
      co_await progress_.wait_until(env.now() + 500ms);
    }
    const Ownership::Lock lock = co_await ownership_.lock();
    // A snapshot may have slipped in.
    if (!is_drained()) continue;
    if (co_await ownership_.commit(lock, meta::Urgency::kUrgent, edit)) {
      ownership_.end(Error(Code::kStale, "disk {} has been detached", record().name()));
      co_return;
    }
    meta::Reader reader(context_.meta, meta::Urgency::kUrgent);
    co_await meta::check_era(reader, era);
    ownership_.end(
        Error(Code::kUndecided, "a layer of disk {} changed under its owner", record().name()));
    ownership_.check();
  }
}

Task<> Disk::await_cuts(Time deadline) {
  while (!record().cuts().empty() && !has_ended() && co_await progress_.wait_until(deadline)) {
  }
}

Task<> Disk::keep_epoch_current() {
  while (!ownership_.has_ended()) {
    if (appender_->wants_new_epoch()) {
      co_await attempt(replace_epoch());
    } else {
      co_await context_.links.log_set_changed().wait();
    }
  }
}

// Whether too few of its epoch's members are left to take a write.
bool Disk::lacks_logs() const {
  const auto is_left = [this](const pb::Member& member) {
    return std::ranges::count(context_.links.log_set(), member.boot(), &pb::Member::boot) != 0;
  };
  return std::ranges::count_if(appender_->epoch().members(), is_left) < context_.links.copies();
}

// A disk whose client waits, or would have to, needs no turn.
Task<RecoveryTurns::Turn> Disk::turn_to_replace_epoch() {
  constexpr Duration kNoticeableWait = 50ms;
  pb::Disk moved = record();
  *moved.add_epochs()->mutable_members() = context_.links.log_set();
  const bool is_whole = keeps_copies(tail_, moved, context_.links.copies());
  Time looked = context_.env.now();
  Seq numbered = appender_->numbered();
  const auto cannot_wait = [&] {
    if (lacks_logs() || !context_.links.outdated(appender_->epoch().members())) return true;
    if (context_.env.now() < looked + kNoticeableWait) return false;
    looked = context_.env.now();
    return appender_->acknowledged() < std::exchange(numbered, appender_->numbered());
  };
  using Need = RecoveryTurns::Need;
  co_return co_await context_.recovery.take(is_whole ? Need::kOther : Need::kLostCopy, cannot_wait);
}

// Between the two commits both epochs are open, so a takeover would search both.
Task<> Disk::replace_epoch() {
  const RecoveryTurns::Turn turn = co_await turn_to_replace_epoch();
  const Ownership::Lock lock = co_await ownership_.lock();
  if (!appender_->wants_new_epoch()) co_return;
  probe("disk.epoch_replaced");
  context_.links.count_epoch_change(appender_->epoch().members());
  const bool is_wedged = !context_.links.outdated(appender_->epoch().members());
  const pb::Epoch next = ownership_.draft_epoch();
  const auto begin = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    *disk.add_epochs() = next;
  };
  const meta::Urgency urgency = lacks_logs() ? meta::Urgency::kUrgent : meta::Urgency::kNormal;
  co_await ownership_.commit(lock, urgency, begin);
  ownership_.check();

  appender_->use_epoch(next);
  const Seq end = appender_->acknowledged();
  const bool is_whole = !is_wedged && keeps_copies(tail_, record(), context_.links.copies());
  const auto end_previous = [&](pb::Disk& disk, meta::Transaction& /*transaction*/) {
    if (is_whole) mark_needless_members(disk);
    disk.mutable_epochs(disk.epochs_size() - 2)->set_end(end);
  };
  co_await ownership_.commit(lock, meta::Urgency::kNormal, end_previous);
  if (!is_whole) tasks_.spawn(restore_copies(end));
}

// An old epoch's records may be down to one copy, and destage is the log's usual repair. If all the
// disks of a dead node did that at once, their guests would wait behind it. So busy ones take
// turns, and one whose turn finds the host's writes queueing draws another.
Task<> Disk::restore_copies(Seq through) {
  constexpr double kBytesASecond = 512 * kKiB;
  Env& env = context_.env;
  const Duration spread = std::min(
      from_seconds(static_cast<double>(context_.tails.used) / kBytesASecond), kLongestSpread);
  const Time latest = env.now() + kLongestSpread;
  const auto draw = [&](Duration within) {
    return std::min(env.now() + Duration(env.random() % (within.count() + 1)), latest);
  };
  Time turn = draw(spread);
  for (Seq seen = 0; env.now() < turn && std::exchange(seen, tail_.last()) != tail_.last();) {
    co_await env.sleep_until(std::min(turn, env.now() + 1s));
    if (env.now() >= turn && context_.links.has_queue())
      turn = draw(std::max(latest - env.now(), 0ns));
  }
  co_await destage_in_turn(through, latest);
}

Task<> Disk::destage_in_turn(Seq through, Time latest) {
  const auto is_over = [&] { return tail_.destaged() >= through || ownership_.has_ended(); };
  const RecoveryTurns::Turn turn = co_await context_.recovery.take(
      RecoveryTurns::Need::kLostCopy, [&] { return is_over() || context_.env.now() >= latest; });
  if (tail_.destaged() < through) destager_.hurry();
  while (!is_over()) co_await progress_.wait();
}

}  // namespace millpond::disk
