#include "host/disk/destager.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "host/disk/bases.h"
#include "host/disk/log_holders.h"
#include "host/disk/obstacles.h"
#include "host/disk/patches.h"
#include "host/disk/pointer.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/cuts.h"
#include "protocol/pool/absent_keepers.h"
#include "runtime/base/probe.h"
#include "runtime/io/backoff.h"

namespace millpond::disk {
namespace {

// A takeover reads a header for each record of the tail, from each log.
constexpr size_t kBatchRecords = 8192;
constexpr size_t kMostTailRecords = 4 * kBatchRecords;
constexpr uint64_t kMostTailBytes = 512 * kMiB;
// While nothing can be committed, guests go on and a takeover gets longer. One answer of a log must
// still hold all the headers. The data stays in the logs, so its size does not matter.
constexpr size_t kMostRecordsWithoutMetadata = 16 * kMostTailRecords;

// Each destage is a commit, so a quiet disk waits one to two of these.
constexpr Duration kLeastAge = 60s;
// A disk that has done real work and then stopped gives its log space, and trimmed space, back.
constexpr Duration kIdleTime = 5s;
constexpr uint64_t kWorthIdleDestage = 4 * kMiB;

// A log that wants records back this soon would be full before the managers call a pool slow.
constexpr Duration kShortLogLasts = 5s;
// A commit at leisure keeps its records in the logs for longer, which matters if those are short.
// That is still worth it on a host with many tails, unless they grow very fast.
constexpr uint64_t kManyTails = 8;
constexpr Duration kLeastAgeAtLeisure = 4 * meta::kLeisure;

// A migrating VM's first write on its new host waits for the whole tail to be destaged.
constexpr uint64_t kMostMigratingBytes = kMiB;

// Besides its data, a batch holds lists of its records and blocks, and then changes to the map.
constexpr uint64_t kBatchBytesPerRecord = 400;
// How long a batch may wait for what it reads, or for its commit, and keep the host's memory.
constexpr Duration kPatience = 5s;
constexpr uint64_t kProbeBytes = 256 * kKiB;
constexpr Duration kSamplePatience = 200ms;
constexpr Duration kBetweenLooksAtCuts = 20s;
constexpr size_t kBlocksBetweenRests = 64;
constexpr size_t kRecordsBetweenRests = 2048;
constexpr Duration kFreeingPause = 2ms;
constexpr Duration kLeastRetryPause = 10ms;
constexpr Duration kMostRetryPause = 1s;

Task<> give_back_when_late(Env& env, SharedSemaphore::Permit /*memory*/) {
  co_await env.sleep(kPatience);
}

Time when_quiet_is_due(Env& env) {
  return env.now() + kLeastAge + Duration(env.random() % kLeastAge.count());
}

// Reading ends where writing begins.
class EndOfReading : public pool::SegmentSink {
 public:
  EndOfReading(pool::SegmentSink& sink, Time& reading_since) : sink_(sink), since_(reading_since) {}

  Task<pool::Address> write(std::vector<pool::Block> blocks) override {
    since_ = kNever;
    return sink_.write(std::move(blocks));
  }

 private:
  pool::SegmentSink& sink_;
  Time& since_;
};

double fill_of(const Tail& tail) {
  return std::max(static_cast<double>(tail.size()) / kMostTailRecords,
                  static_cast<double>(tail.written_bytes()) / kMostTailBytes);
}

}  // namespace

bool is_full(const Tail& tail, bool metadata_is_away) {
  if (tail.has_too_many_records()) return true;
  return metadata_is_away ? tail.size() >= kMostRecordsWithoutMetadata : fill_of(tail) >= 1;
}

Destager::Destager(Context& context, Ownership& ownership, Stack& stack, Tail& tail,
                   Straight& straight, std::function<void()> on_progress)
    : context_(context),
      ownership_(ownership),
      stack_(stack),
      tail_(tail),
      straight_(straight),
      on_progress_(std::move(on_progress)) {}

void Destager::want(Seq through) {
  trickle_.stop();
  wanted_ = std::max(wanted_, through);
  wake_.notify_all();
}

void Destager::hurry() {
  awaited_ = tail_.last();
  want(awaited_);
}

Task<Semaphore::Permit> Destager::exclude() {
  ++excluding_;
  const absl::Cleanup got = [this] { --excluding_; };
  ownership_.hurry();
  co_return co_await writing_.acquire(kMostFlights);
}

void Destager::trickle(std::function<bool()> may_yield) {
  const bool is_hurried = tail_.destaged() < wanted_ && !trickle_.is_on();
  hurry();
  if (is_hurried) return;
  trickle_.start([this, may_yield = std::move(may_yield)] {
    return !is_pressing_unasked() && !context_.destaging.is_waited_for() && may_yield();
  });
}

void Destager::retire_first_key(Seq through) {
  first_key_through_ = through;
  hurry();
}

void Destager::on_log_asks() {
  const Time now = context_.env.now();
  if (now < oldest_record_ + kShortLogLasts) log_is_short_until_ = now + kShortLogLasts;
  // It wants the oldest records, which may be on their way. It asks again if those are not enough.
  const bool is_under_way = !flights_.empty() && flights_.back().end && !is_awaited();
  want(is_under_way ? *flights_.back().end : tail_.last());
}

void Destager::on_record() {
  sample_map();
  last_record_ = context_.env.now();
  if (oldest_due_ == kNever) {
    oldest_record_ = last_record_;
    oldest_due_ = when_quiet_is_due(context_.env);
    wake_.notify_all();
  } else if (is_pressing()) {
    wake_.notify_all();
  }
}

// A lost map must show while the tail is short, and not when a log first asks for it.
void Destager::sample_map() {
  if (!std::has_single_bit(tail_.size())) return;
  const Piece write = tail_.at(tail_.last()).range;
  if (stack_.view()->top->try_lookup({write.offset / kBlockBytes, 1})) return;
  sample_ = write;
  wake_.notify_all();
}

Task<> Destager::look_up_sample() {
  const uint64_t block = std::exchange(sample_, std::nullopt)->offset / kBlockBytes;
  const auto found = co_await attempt(
      with_timeout(context_.env, kSamplePatience, stack_.view()->top->lookup({block, 1})));
  if (found || !means_lost(found.error(), Missing::kLost)) co_return;
  missed_page_ = tail_.size() > 0;
  hurry();
}

bool Destager::tail_is_full(log::Kind next) const {
  if (missed_page_) return true;
  if (!is_full(tail_, context_.metadata_calls.are_stuck(context_.env.now()))) return false;
  // Only a trim can make the room that would shorten the tail.
  return next != log::Kind::kZero || !lacks_room() ||
         tail_.has_too_many_records(/*spare=*/kBatchRecords) ||
         tail_.size() >= kMostRecordsWithoutMetadata + kBatchRecords;
}

// Since the first failure of the present kind. One of another kind tells nothing of this one.
Duration Destager::failing_for() const {
  return context_.env.now() - failing_since_.at(failure_->code());
}

void Destager::check_map() const {
  constexpr Duration kLostAfter = 30s;
  if (missed_page_ && failure_ && failing_for() > kLostAfter &&
      means_lost(*failure_, Missing::kLost) && !pool::may_come_back(*failure_)) {
    throw Error(Code::kDamaged,
                "disk {} has lost a page of its map: roll it back, reset it or remove it",
                ownership_.record().name());
  }
}

bool Destager::lacks_room() const {
  const std::optional<Error> why = obstacle();
  return why && why->code() == Code::kNoSpace;
}

// The pace of a destage that lacks room would hold back the trims that can make some.
double Destager::backlog() const { return lacks_room() ? 0 : fill_of(tail_); }

bool Destager::is_pressing() const { return tail_.destaged() < wanted_ || is_pressing_unasked(); }

bool Destager::is_pressing_unasked() const {
  const bool migrating = !ownership_.record().migration().to().empty();
  if (migrating && tail_.written_bytes() >= kMostMigratingBytes) return true;
  return !ownership_.record().cuts().empty() || tail_.size() >= kBatchRecords ||
         tail_.written_bytes() >=
             std::min(context_.budget.batch, context_.room.long_tail_bytes()) ||
         (tail_.size() > 0 && tail_.crowds_memory());
}

bool Destager::is_awaited() const {
  const auto rations = [this](const auto& log) {
    return context_.links.credits().has_grant(log.node());
  };
  const bool is_short = context_.tails.is_short() || context_.room.wants_destage() ||
                        context_.links.credits().are_waited_for() ||
                        std::ranges::any_of(context_.links.log_set(), rations);
  const Duration least_age =
      context_.tails.holders < kManyTails ? kShortLogLasts : kLeastAgeAtLeisure;
  return is_short || tail_.destaged() < awaited_ || excluding_ > 0 || is_pressing_unasked() ||
         failure_ || !ownership_.record().migration().to().empty() ||
         context_.env.now() < oldest_record_ + least_age;
}

Time Destager::due_at() const {
  if (!has_work()) return straight_.floor_lags() ? floor_due_ : kNever;
  if (tail_.size() > 0 && context_.room.wants_destage()) return oldest_record_ + kIdleTime;
  // A tail that has only been taken over is not idle: see Epochs.
  if (oldest_due_ == kNever) return kNever;
  const bool may_idle = tail_.written_bytes() + tail_.zeroed_bytes() >= kWorthIdleDestage;
  return std::max(put_off_until_,
                  std::min(oldest_due_, may_idle ? last_record_ + kIdleTime : kNever));
}

// A disk that goes on writing frees its leftovers itself, and needs no memory from the heap.
Task<> Destager::keep_freeing() {
  for (;;) {
    while (!tail_.has_leftovers()) co_await dropped_.wait();
    const bool is_short = context_.tails.is_short();
    if (is_short || context_.env.now() > last_record_ + kFreeingPause) tail_.free_some_leftovers();
    co_await context_.env.sleep(is_short ? 0ns : kFreeingPause);
  }
}

Task<> Destager::run() {
  Env& env = context_.env;
  TaskGroup freeing(env);
  freeing.spawn(keep_freeing());
  Backoff backoff(kLeastRetryPause, kMostRetryPause);
  if (straight_.floor_lags()) floor_due_ = when_quiet_is_due(env);
  while (!ownership_.has_ended()) {
    if (sample_ && !is_pressing()) {
      co_await look_up_sample();
      continue;
    }
    if (!is_pressing() && env.now() < due_at()) {
      co_await wake_.wait_until(has_work() ? std::min(due_at(), env.now() + kIdleTime) : due_at());
      continue;
    }
    // The tail may take several batches.
    if (env.now() >= oldest_due_) wanted_ = tail_.last();
    const std::shared_ptr<const LayerView> view = stack_.view();
    // If the last try ran out of room, a second batch could take what the first needs again.
    const Result<> done = co_await attempt(run_flights(backoff.is_fresh()));
    failure_ = done ? std::nullopt : std::optional(done.error());
    if (done) failing_since_.clear();
    if (!done) failing_since_.try_emplace(done.error().code(), env.now());
    if (missed_page_ && (done || !means_lost(done.error(), Missing::kLost))) {
      missed_page_ = false;
      on_progress_();
    }
    if (done) {
      floor_due_ = env.now() + kLeastAge;
      backoff.reset();
      continue;
    }
    if (done.error().code() == Code::kStale || done.error().code() == Code::kNoKey)
      co_await attempt(stack_.reload(view));
    if (done.error().code() == Code::kDamaged && tail_.drop_spoiled_data()) {
      probe("disk.memory_spoiled");
      spdlog::error("disk {}: {}, and is read from the log instead", ownership_.record().name(),
                    done.error().what());
    }
    if (backoff.pause() < kMostRetryPause && 2 * backoff.pause() >= kMostRetryPause &&
        !ownership_.has_ended()) {
      spdlog::warn("disk {} cannot destage: {}", ownership_.record().name(), done.error().what());
    }
    if (std::optional<Error> why = obstacle()) co_await attempt(report_obstacle(ownership_, *why));
    if (lacks_room()) {
      on_progress_();
      co_await attempt(with_timeout(env, kPatience, look_for_needless_cuts()));
    }
    co_await backoff.wait(env);
  }
}

std::optional<Error> Destager::obstacle() const {
  // Long enough for the cleaner to make room, if it can.
  constexpr Duration kLastingFailure = 5s;
  if (!flights_.empty() &&
      flights_.front().reading_since < context_.env.now() - 2 * kLastingFailure) {
    return Error(Code::kUnavailable,
                 "a block that was written in part has no good copy on a node that answers");
  }
  if (!flights_.empty() &&
      flights_.front().mapping_since < context_.env.now() - 2 * kLastingFailure) {
    return Error(Code::kUnavailable, "a page of its map has no good copy on a node that answers");
  }
  if (!failure_ || failing_for() < kLastingFailure) return {};
  // Newer views have not cured it, and missing blocks of data would have been given up by now.
  if (failure_->code() == Code::kStale && failing_for() > 2 * kLastingFailure) {
    return Error(Code::kDamaged, "data is missing: {}", failure_->what());
  }
  const Code code = failure_->code();
  if (code != Code::kNoSpace && code != Code::kDamaged && code != Code::kNoKey) return {};
  return failure_;
}

bool Destager::has_batch_to_follow() const {
  return flights_.size() < kMostFlights && flights_.back().end &&
         ownership_.record().cuts().empty() &&
         (tail_.size() >= 2 * kBatchRecords || tail_.written_bytes() >= 2 * context_.budget.batch);
}

// One batch, and as many as can follow it. None is cancelled, since it may hold the ownership's
// lock.
Task<> Destager::run_flights(bool overlap) {
  TaskGroup tasks(context_.env);
  Result<> outcome;
  for (launch(tasks); !flights_.empty();) {
    if (is_awaited()) ownership_.hurry();
    if (flights_.front().committed.is_ready()) {
      const auto done = co_await attempt(flights_.front().committed.get());
      if (outcome && !done) outcome = std::unexpected(done.error());
      missed_page_ |= flights_.front().mapping_since != kNever;
      flights_.pop_front();
    } else if (overlap && outcome && has_batch_to_follow()) {
      probe("disk.batches_overlapped");
      launch(tasks);
    } else if (!co_await wake_.wait_until(context_.env.now() + kPatience / 2)) {
      // A batch that waits for a block never fails.
      if (std::optional<Error> why = obstacle())
        co_await attempt(report_obstacle(ownership_, *why));
    }
  }
  unwrap(std::move(outcome));
}

void Destager::launch(TaskGroup& tasks) {
  Flight flight{.after = tail_.destaged(),
                .floor = stack_.next_segment().counter,
                .is_probe = most_share_ == 0};
  if (flights_.empty()) {
    flight.earlier.set();
  } else {
    flight.after = *flights_.back().end;
    flight.earlier = flights_.back().committed;
  }
  tasks.spawn(fly(flights_.emplace_back(std::move(flight))));
}

Task<> Destager::fly(Flight& flight) {
  co_await relay(destage(flight), flight.committed);
  wake_.notify_all();
}

// A batch stays within one layer, and within bounds that keep its memory and its time small.
Seq Destager::batch_end(Seq after, uint64_t most_bytes) const {
  const auto& cuts = ownership_.record().cuts();
  const Seq limit =
      std::min(cuts.empty() ? tail_.last() : cuts[0].through(), after + kBatchRecords);
  Seq end = after;
  PointedBlocks pointed;
  for (uint64_t bytes = 0; end < limit && bytes < most_bytes;) {
    const TailRecord& record = tail_.at(end + 1);
    if (!pointed.try_add(record)) break;
    ++end;
    bytes += record.block_bytes() + kBatchBytesPerRecord;
  }
  return end;
}

Task<> Destager::destage(Flight& flight) {
  const Budget& budget = context_.budget;
  const Semaphore::Permit writing = co_await writing_.acquire();
  // What arrives during the wait for memory joins the batch only as far as the permit covers it.
  const uint64_t needed = tail_.block_bytes() + tail_.size() * kBatchBytesPerRecord;
  const uint64_t wanted = std::clamp(needed + needed / 4, budget.least_batch, budget.batch);
  const uint64_t share = std::min(wanted, std::max(most_share_, kProbeBytes));
  SharedSemaphore::Permit memory;
  if (!flight.is_probe) memory = co_await context_.destaging.acquire(context_.env, share);

  Built built = co_await build_in_time(flight, share);
  Batch& batch = built.batch;
  const uint64_t entries = std::max(*flight.end - flight.after, batch.blocks.size());
  memory.shrink_to(std::max(batch.own_bytes + entries * kBatchBytesPerRecord, budget.least_batch));
  pool::Writer writer(context_.pool, stack_.next_segment(),
                      batch.blocks.empty() ? pool::Purpose::kPage : pool::Purpose::kDestage);
  writer.hurry_while([this] { return context_.env.now() < log_is_short_until_; });
  const std::vector<pool::Address> segments = co_await write(built, writer);
  co_await remember(batch, segments);
  map::Extents changes = extents_of(batch, segments);
  const uint64_t blocks = batch.blocks.size() + map::count_data(flight.pointed);
  // What is left takes little memory, and may wait long for the map's pages or for the metadata.
  built = {};
  TaskGroup holder(context_.env);
  holder.spawn(give_back_when_late(context_.env, std::move(memory)));
  co_await publish(flight, std::move(changes), writer, holder);

  // An ordinary batch may have stored writes that later trims cover, so those go ahead again.
  trimmed_ = flight.trimmed;
  most_share_ = std::min(2 * std::max(most_share_, kProbeBytes / 2), budget.batch);
  context_.totals.destaged_bytes += blocks * kBlockBytes;
  oldest_due_ = kNever;
  if (tail_.size() > 0) on_record();
  if (flight.trimmed != 0) hurry();
  on_progress_();
}

Task<> Destager::publish(Flight& flight, map::Extents changes, pool::Writer& writer,
                         TaskGroup& holder) {
  if (const auto earlier = co_await attempt(flight.earlier.get()); !earlier) {
    probe("disk.earlier_batch_failed");
    writer.discard();
    throw Error(earlier.error());
  }
  const std::shared_ptr<const LayerView> view = stack_.view();
  if (!flight.pointed.empty()) changes = map::overlay(flight.pointed, changes);
  flight.mapping_since = context_.env.now();
  EndOfReading sink(writer, flight.mapping_since);
  changes = co_await hide_patches(context_.pages, *view, std::move(changes));
  const map::LayerMap map = co_await view->top->apply(std::move(changes), sink);
  flight.mapping_since = kNever;
  if (!co_await commit(flight, map, writer, holder)) {
    probe("disk.destage_conflict");
    writer.discard();
    throw Error(Code::kBusy, "a placement group changed during the batch");
  }
}

// A missing segment has usually been moved by the cleaner. It is lost only if the chain that names
// it is still the present one afterwards, since no segment is deleted while a map names it.
Task<std::vector<Remains>> Destager::read_below(std::span<const uint64_t> blocks) {
  const std::shared_ptr<const LayerView> view = stack_.view();
  const map::Chain image = tail_.destaged() < patched_through_
                               ? view->below
                               : view->below.from(ownership_.record().origin_layer());
  const bool again = failing_since_.contains(Code::kStale);
  const auto& given_up = ownership_.record().given_up_nodes();
  std::vector<Remains> bases = co_await read_bases({context_.env,
                                                    context_.pool,
                                                    *view,
                                                    image,
                                                    again ? Missing::kLost : Missing::kStale,
                                                    {given_up.begin(), given_up.end()}},
                                                   blocks);
  const auto is_missed = [](const Remains& base) { return base.lost != 0 || base.is_unread; };
  if (again && std::ranges::any_of(bases, is_missed)) {
    meta::Reader reader = meta::Reader::certain(context_.meta);
    if (co_await context_.chains.load(reader, stack_.filling().record.parent()) != view->below) {
      probe("disk.base_moved_again");
      throw Error(Code::kStale, "the cleaner keeps moving the blocks under a write");
    }
  }
  co_return bases;
}

Task<Destager::Built> Destager::build_in_time(Flight& flight, uint64_t share) {
  if (flight.is_probe) co_return co_await build(flight, share);
  const bool follows = !flight.earlier.is_ready();
  std::optional<Result<Built>> batch;
  Condition done;
  TaskGroup building(context_.env);
  building.spawn(deliver(build(flight, share), batch, done));
  for (Time since = context_.env.now(); !batch; since = std::max(since, trickle_.moved_at())) {
    if (context_.env.now() >= since + kPatience) {
      // One that follows another may only have waited for that.
      if (!follows) {
        probe("disk.batch_held_up");
        most_share_ = 0;
      }
      throw Error(Code::kUnavailable, "what a batch needs could not be read in time");
    }
    co_await done.wait_until(since + kPatience);
  }
  co_return unwrap(std::move(*batch));
}

// On a detour the tail's trims are not all laid on the layer that is filling.
bool Destager::fills_snapshot() const {
  const auto& cuts = ownership_.record().cuts();
  return !cuts.empty() && (cuts.rbegin()->layer() != needless_cut_ || stack_.detour() != 0);
}

Task<> Destager::look_for_needless_cuts() {
  const Time now = context_.env.now();
  if (!fills_snapshot() || tail_.zeroed_bytes() == 0 || now < next_look_at_cuts_) co_return;
  next_look_at_cuts_ = now + kBetweenLooksAtCuts;
  const pb::Disk disk = ownership_.record();
  if (co_await meta::ask_for_needed_cuts(context_.meta, disk) == 0) {
    needless_cut_ = disk.cuts().rbegin()->layer();
  }
}

// Any later cut will lie after these trims.
std::optional<Batch> Destager::trims_ahead(Flight& flight) {
  if (!lacks_room() || fills_snapshot()) return {};
  Overlay blocks;
  Survivors trims;
  Seq seq = std::max(trimmed_, flight.after);
  while (seq < tail_.last() && trims.records.size() < kBatchRecords) {
    const TailRecord& record = tail_.at(++seq);
    const uint64_t from = round_up(record.range.offset, kBlockBytes);
    const uint64_t to = round_down(record.range.end(), kBlockBytes);
    if (!record.zero || from >= to) continue;
    blocks.add({from, to - from, seq});
    trims.records.emplace(seq, record);
  }
  if (trims.records.empty()) {
    trimmed_ = seq;
    return {};
  }
  probe("disk.trims_went_ahead");
  flight.end = flight.after;
  flight.trimmed = seq;
  trims.pieces = blocks.find(0, UINT64_MAX);
  return assemble(trims, {}, ownership_.key());
}

// No record of a flight leaves the tail before that commits.
Task<std::vector<TailRecord>> Destager::records_of(const Flight& flight) const {
  std::vector<TailRecord> records;
  records.reserve(*flight.end - flight.after);
  for (Seq seq = flight.after + 1; seq <= *flight.end; ++seq) {
    if (!records.empty() && records.size() % kRecordsBetweenRests == 0) {
      co_await context_.env.sleep(0ns);
    }
    records.push_back(tail_.at(seq));
  }
  co_return records;
}

// What the workers are given is destroyed by them too.
Task<Destager::Built> Destager::build(Flight& flight, uint64_t share) {
  {
    // A snapshot holds the lock from fixing its cut to committing it.
    const Ownership::Lock lock = co_await ownership_.lock();
    ownership_.check();
    if (std::optional<Batch> trims = trims_ahead(flight)) co_return {std::move(*trims)};
    flight.end = batch_end(flight.after, share);
  }
  wake_.notify_all();

  std::vector<TailRecord> records = co_await records_of(flight);
  if (records.empty()) co_return {};
  Survivors survivors = co_await compute(context_.env, [records = std::move(records)]() mutable {
    return find_survivors(std::move(records));
  });
  survivors.are_read_back = tail_.is_read_back();
  flight.pointed = take_pointers(survivors);
  if (survivors.bytes_in_log > 0)
    co_await load_data(context_, ownership_, survivors.records, trickle_);

  std::vector<Remains> bases;
  if (!survivors.partial_blocks.empty()) {
    // What lies under them may be in the batch before.
    co_await flight.earlier.get();
    flight.reading_since = context_.env.now();
    bases = co_await read_below(survivors.partial_blocks);
    flight.reading_since = kNever;
  }
  auto work = [given = std::pair(std::move(survivors), std::move(bases)), key = ownership_.key(),
               keys = ownership_.keys(), disk = ownership_.record()]() mutable {
    const auto [survivors, bases] = std::move(given);
    Built built{assemble(survivors, bases, key, keys)};
    built.origin = origin_of(built.batch, survivors, disk);
    built.segments = take_segments(built.batch);
    return built;
  };
  co_return co_await compute(context_.env, std::move(work));
}

Task<std::vector<pool::Address>> Destager::write(Built& built, pool::Writer& writer) {
  std::vector<Task<pool::Address>> writes;
  writes.reserve(built.segments.size());
  built.origin.trickle = &trickle_;
  for (std::vector<pool::Block>& blocks : built.segments) {
    writes.push_back(writer.write(std::move(blocks), &built.origin));
  }
  co_return co_await gather(context_.env, std::move(writes));
}

Task<> Destager::remember(const Batch& batch, const std::vector<pool::Address>& segments) {
  size_t copied = 0;
  for (const auto& [index, block] : batch.cacheable) {
    context_.pool.remember(address_of(batch, segments, index), block);
    if (++copied % kBlocksBetweenRests == 0) co_await context_.env.sleep(0ns);
  }
}

Task<bool> Destager::commit(const Flight& flight, const map::LayerMap& map,
                            const pool::Writer& writer, TaskGroup& holder) {
  const Seq end = *flight.end;
  const Ownership::Lock lock = co_await ownership_.lock();
  const auto& cuts = ownership_.record().cuts();
  const bool finishes_layer = !cuts.empty() && cuts[0].through() == end;
  pb::Layer layer;
  const auto edit = [&](pb::Disk& disk, meta::Transaction& transaction) {
    disk.set_destaged(end);
    if (flight.trimmed != 0) {
      pb::Epoch& epoch = *disk.mutable_epochs()->rbegin();
      epoch.set_trimmed(std::max(epoch.trimmed(), flight.trimmed));
    }
    layer = stack_.filling().record;
    map.store_in(layer);
    keys::add_to(layer, ownership_.key().name);
    if (ownership_.uses_second_key()) {
      if (flight.after < first_key_through_) keys::add_to(layer, keys::name_of(disk));
      if (end >= first_key_through_) disk.set_tenant(packing::kSecondTenant);
    }
    writer.prepare_commit(transaction, layer);
    // A sweep would take the next batch's segments for garbage.
    if (&flight != &flights_.back()) layer.set_floor(flights_.back().floor);
    straight_.raise_floor(disk, layer);
    if (finishes_layer) {
      layer.set_whole_size(disk.cuts(0).whole_size());
      disk.mutable_cuts()->DeleteSubrange(0, 1);
      layer.clear_disk();
      meta::next_term(layer);
    }
    stack_.put_filling(transaction, layer);
  };
  const meta::Urgency urgency = is_awaited() ? meta::Urgency::kNormal : meta::Urgency::kAtLeisure;
  if (urgency == meta::Urgency::kAtLeisure) {
    probe("disk.destage_at_leisure");
    holder.cancel();  // somebody may await another disk's batch, which needs the memory
  }
  const std::optional<Revision> revision = co_await ownership_.commit(lock, urgency, edit);
  if (!revision) co_return false;
  if (finishes_layer) {
    stack_.finish({std::move(layer), *revision});
  } else {
    stack_.update({std::move(layer), *revision}, map);
  }
  tail_.drop_through(end);
  dropped_.notify_all();
  co_return true;
}

}  // namespace millpond::disk
