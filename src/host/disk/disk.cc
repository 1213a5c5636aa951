#include "host/disk/disk.h"

#include "host/disk/recopying.h"
#include "runtime/base/probe.h"
#include "storage/cleaner/executor.h"
#include "storage/cleaner/rewrite.h"
#include "storage/pool/writer.h"

namespace millpond::disk {

Disk::Disk(Context& context, Claim claim, std::optional<Tail> tail)
    : context_(context),
      needs_recovery_(claim.needs_recovery),
      claimed_(std::move(claim.reader)),
      admission_gate_(context.env, context.links.credits(), context.room, claim.disk.record.id()),
      ownership_(
          context, std::move(claim.disk), [this] { admission_gate_.set_limits(record().limits()); },
          [this] { on_end(); }),
      meter_(context.env, record(), context.reads, context.writes, &context.slow),
      stack_(context, ownership_, std::move(claim.layers)),
      tail_(tail ? std::move(*tail) : Tail(context.tails, record().destaged())),
      straight_(context, ownership_, stack_),
      destager_(context, ownership_, stack_, tail_, straight_, [this] { on_destaged(); }),
      reading_{context, ownership_, stack_, tail_, boots_, admission_gate_.weights()},
      tasks_(context.env) {}

Task<> Disk::open(bool accept_loss, meta::Era era, TakeoverTimes::Stopwatch& stopwatch,
                  Pause pause) {
  context_.pool.connect_ahead();
  Recovered recovered;
  if (needs_recovery_) {
    stopwatch.end_phase("claim");
    recovered = co_await recover(context_, ownership_, accept_loss, era);
    stopwatch.end_phase("survey");
  }
  has_recovered_ = true;
  for (size_t i = 0; i < recovered.records.size(); ++i) {
    tail_.add(recovered.records[i], {.sent = recovered.holders[i], .durable = {}});
  }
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
    co_await begin_first_epoch(
        context_, ownership_, recovered, [this] { destager_.hurry(); }, std::move(pause));
    stopwatch.end_phase("epoch");
  }
  ownership_.check();
  begin_serving();
  // A disk that is taken over usually has a guest that is running.
  if (!needs_recovery_) boots_.expect();
}

void Disk::begin_serving() {
  admission_gate_.set_limits(record().limits());
  appender_.emplace(
      context_.links, record().id(), *record().epochs().rbegin(), tail_.last(),
      appender::Appender::Events{.acknowledged = std::bind_front(&Disk::on_acknowledged, this),
                                 .fenced = [this] { ownership_.end_by_takeover(); },
                                 .spoiled = std::bind_front(&Ownership::end, &ownership_),
                                 .destage_wanted = [this] { destager_.on_log_asks(); }});
  appender_->share_by(admission_gate_.weights());
  epochs_.emplace(context_, ownership_, tail_, destager_, *appender_);
  if (record().tenant() == packing::kDefaultTenant) tasks_.spawn(change_to_second_key());
}

Task<Rope> Disk::read(uint64_t offset, uint64_t length, admission::Position position) {
  Meter::Request request = meter_.begin_read();
  if (!admission_gate_.reads_are_free()) {
    co_await admission_gate_.admit_read(length, position);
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
    if (admission_gate_.writes_are_free()) continue;
    co_await admission_gate_.pass(write.header(done), position_at(done));
    request.note_admitted();
  }
  const KeyUse key_use = use_key();
  if (!try_pack(write)) co_await pack_on_workers(write);
  Seq last = goes_straight ? co_await append_straight(write, request, position) : 0;
  const bool went_straight = last != 0;
  for (uint64_t done = 0; !went_straight && done < write.size(); done += log::kMaxRecordBytes) {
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
  // Room that was taken before a wait would be hidden from other hosts, which go by the logs.
  for (;; request.note_admitted()) {
    if (!can_number(record.header)) co_await await_number(request, record.header);
    if (admission_gate_.try_take_room(record.header, need)) break;
    // What the tail has overwritten is no garbage until it is destaged.
    if (context_.room.long_tail_bytes() < context_.budget.batch) destager_.hurry();
    co_await admission_gate_.await_room(need);
  }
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
    if (kind != log::Kind::kZero && context_.room.refuses()) {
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
  admission_gate_.note_logged(record.header);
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
  admission_gate_.note_destaged(tail_.destaged(), destager_.backlog());
  if (epochs_) epochs_->on_progress();
  progress_.notify_all();
}

void Disk::on_end() {
  admission_gate_.close();
  if (appender_) appender_->stop();
  if (epochs_) epochs_->on_progress();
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

Task<> Disk::await_cuts(Time deadline) {
  while (!record().cuts().empty() && !has_ended() && co_await progress_.wait_until(deadline)) {
  }
}

}  // namespace millpond::disk
