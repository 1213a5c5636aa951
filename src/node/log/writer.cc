#include "node/log/writer.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "runtime/io/usual_time.h"

namespace millpond::logstore {
namespace {

using log::Verdict;

constexpr uint64_t kMaxQueuedBytes = 256 * kMiB;
// A lane's share of one batch. While small appends are arriving, the other lanes get the smaller
// one, since everybody in a batch waits for all of it.
constexpr uint64_t kShareBytes = 4 * kMiB;
constexpr uint64_t kModestShareBytes = 512 * kKiB;
constexpr Duration kSharedFor = 100ms;
// A device that is quicker than this has one write at a time.
constexpr Duration kOverlapAfter = 400us;
constexpr size_t kMostInFlight = 8;
// Damage to a batch passes for a torn write until a later one vouches for it. An empty one does,
// if no other has come in this time.
constexpr Duration kVouchAfter = 50ms;
// In a batch for which guests wait.
constexpr size_t kMostMarks = 512;
// While guests write, a new log rests this many times as long as it pre-writes, unless it runs
// short.
constexpr int kPreparingRest = 20;

// Once trims can open no further chunk, hosts' other records leave them a part of the head.
int64_t kept_for_trims(const Space& space, const Append& append) {
  constexpr uint64_t kMostKept = 128 * kKiB;
  if (append.claim == Claim::kCopy || append.listing.entry.zero || space.allows(Claim::kTrim, 1)) {
    return 0;
  }
  return static_cast<int64_t>(
      std::min((space.layout().chunk_bytes - log::kMaxRecordBytes) / 2, kMostKept));
}

}  // namespace

Writer::Writer(Env& env, Device& device, Space& space, Index& index, Recovered start, Report report)
    : env_(env),
      device_(device),
      space_(space),
      index_(index),
      head_(std::move(start.head)),
      damaged_(start.damaged),
      began_blank_(start.blank),
      began_untouched_(start.untouched),
      report_(std::move(report)),
      tasks_(env) {
  if (any_plain(head_.listings)) note_plain(head_.chunk);
  tasks_.spawn(write_batches());
  tasks_.spawn(vouch_when_quiet());
  tasks_.spawn(prepare_chunks());
}

void Writer::submit(Append append) {
  if (queued_bytes_ > kMaxQueuedBytes) {
    probe("log.queue_full");
    report_({&append, 1}, Verdict::kFull);
    return;
  }
  if (append.claim == Claim::kFront && append.listing.entry.zero) append.claim = Claim::kTrim;
  const LaneId bulk_or_small = is_small(append.listing.entry) ? kSmall : kBulk;
  Lane& lane = lanes_[append.claim == Claim::kCopy ? kCopies : bulk_or_small];
  queued_bytes_ += append.listing.stored_bytes();
  ++lane.submitted;
  lane.queue.push_back(std::move(append));
  arrived_.notify_all();
}

void Writer::submit(const pb::Mark& mark) {
  if (mark.acknowledged() == 0 || index_.shows(mark)) return;
  index_.marks().raise({mark.disk(), mark.epoch()}, mark.acknowledged());
  if (has_marks_to_write()) progress_.notify_all();
}

Task<> Writer::drain() {
  std::array<uint64_t, kLanes> submitted{};
  for (size_t lane = 0; lane < kLanes; ++lane) submitted[lane] = lanes_[lane].submitted;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    while (lanes_[lane].finished < submitted[lane]) co_await progress_.wait();
  }
}

Task<> Writer::clear_damage() {
  damaged_ = false;
  return want_batch();
}

// A start reads the batches of the newest chunk that has any.
Task<> Writer::close_head() {
  to_close_ = head_.generation;
  // The first may be one that was wanted earlier.
  for (int i = 0; i < 3; ++i) co_await want_batch();
}

Task<> Writer::want_batch() {
  // One that was wanted earlier may be on its way, with an older header.
  while (batch_wanted_) co_await progress_.wait();
  batch_wanted_ = true;
  arrived_.notify_all();
  while (batch_wanted_) co_await progress_.wait();
}

uint64_t Writer::share_of(LaneId lane) const {
  return lane == kSmall || env_.now() >= shared_until_ ? kShareBytes : kModestShareBytes;
}

// What the head's chunk would have left, besides its summary and a block for a closing batch.
int64_t Writer::room_after(uint64_t listings, uint64_t data_bytes) const {
  const uint64_t needed = framed_bytes(listings, data_bytes) + framed_bytes(0) +
                          framed_bytes(head_.listings.size() + listings);
  return static_cast<int64_t>(device_.layout().end_of(head_.chunk) - head_.position - needed);
}

void Writer::take_from(LaneId lane, Batch& batch) {
  std::deque<Append>& queue = lanes_[lane].queue;
  const uint64_t share = share_of(lane);
  for (uint64_t taken = 0; !queue.empty() && taken < share; queue.pop_front()) {
    Append& append = queue.front();
    const uint64_t data_bytes = append.listing.entry.data_bytes();
    const bool fits = room_after(batch.appends.size() + 1, batch.data_bytes + data_bytes) >=
                      kept_for_trims(space_, append);
    // The reserve for front records may be the head itself, which only closing can free.
    const bool is_front = append.claim == Claim::kFront || append.claim == Claim::kTrim;
    const bool swaps_head = !fits && is_front && batch.appends.empty() && in_flight_.empty() &&
                            space_.chunk(head_.chunk).live_bytes == 0 &&
                            space_.chunk(head_.chunk).pins == 0;
    // A takeover may have opened the head.
    const Claim claim = fits && append.claim == Claim::kTrim ? Claim::kRecovery : append.claim;
    const bool allowed = failure_.empty() && space_.allows(claim, fits || swaps_head ? 0 : 1);
    if (allowed && !fits) {
      // It goes first in the next chunk, so that no lane can keep another out.
      if (!batch.overflows) first_lane_ = lane;
      batch.overflows = true;
      batch.stays_empty = swaps_head;
      return;
    }
    queued_bytes_ -= append.listing.stored_bytes();
    if (allowed) {
      taken += append.listing.stored_bytes();
      batch.data_bytes += data_bytes;
    }
    (allowed ? batch.appends : batch.refused).push_back(std::move(append));
  }
}

// They never take room that is reserved, nor make records wait for a chunk.
bool Writer::has_marks_to_write() {
  return index_.marks().any_due(head_.generation) && failure_.empty() &&
         space_.allows(Claim::kOrdinary, 1) && space_.first_free();
}

void Writer::take_marks(Batch& batch) {
  while (has_marks_to_write() && (batch.appends.empty() || batch.marks.size() < kMostMarks)) {
    if (room_after(batch.listings() + 1, batch.data_bytes) < 0) {
      batch.overflows = true;
      return;
    }
    batch.marks.push_back(index_.marks().take_due(head_.chunk));
  }
}

Writer::Batch Writer::take_batch() {
  if (!lanes_[kSmall].queue.empty()) shared_until_ = env_.now() + kSharedFor;
  Batch batch;
  const size_t first = first_lane_;
  for (size_t i = 0; i < kLanes && !batch.stays_empty; ++i) {
    take_from(static_cast<LaneId>((first + i) % kLanes), batch);
  }
  take_marks(batch);
  for (size_t i = 0; i < kLanes; ++i)
    batch.finished[i] = lanes_[i].submitted - lanes_[i].queue.size();
  return batch;
}

std::optional<ChunkId> Writer::next_free() const {
  for (const ChunkId id : plain_chunks_) {
    const Space::Chunk& chunk = space_.chunk(id);
    if (!chunk.held && chunk.live_bytes == 0 && chunk.pins == 0) return id;
  }
  return space_.first_free();
}

// A chunk is closed by the same write as its last records, so a nearly full one is closed early.
std::optional<ChunkId> Writer::choose_next(const Batch& batch) const {
  const bool nearly_full =
      !batch.appends.empty() &&
      room_after(batch.listings(), batch.data_bytes) < static_cast<int64_t>(2 * kBlockBytes);
  const bool is_asked = to_close_ == head_.generation && failure_.empty();
  const bool closes =
      batch.overflows || ((nearly_full || is_asked) && space_.allows(Claim::kOrdinary, 1));
  return closes ? next_free() : std::nullopt;
}

// Gives the batch its place at the head.
Window Writer::lay_out(Batch& batch, std::optional<ChunkId> next) {
  is_vouched_for_ = batch.appends.empty() && in_flight_.empty();
  written_floor_ = batch.floor = space_.floor();
  in_flight_.push_back(head_.position);
  const Header header{.generation = head_.generation,
                      .floor = space_.floor(),
                      .next = next.value_or(kNoChunk),
                      .prepared = space_.prepared(),
                      .damaged = damaged_,
                      .unsynced = static_cast<uint32_t>(head_.position - in_flight_.front())};
  std::vector<Bytes> data;
  data.reserve(batch.listings());
  batch.placed.reserve(batch.listings());
  for (Append& append : batch.appends) {
    batch.placed.push_back(append.listing);
    data.push_back(std::move(append.data));
  }
  batch.placed.insert(batch.placed.end(), batch.marks.begin(), batch.marks.end());
  data.resize(batch.listings());
  const uint64_t batch_end = head_.position + framed_bytes(data.size(), batch.data_bytes);
  Window window =
      device_.allocate(head_.position, next ? device_.layout().end_of(head_.chunk) : batch_end);
  window.put_batch(header, batch.placed, data);
  head_.listings.insert(head_.listings.end(), batch.placed.begin(), batch.placed.end());
  head_.position = batch_end;
  if (any_plain(batch.placed)) note_plain(head_.chunk);
  if (next) {
    window.put_summary(header, head_.listings, batch_end);
    space_.open(*next, head_.generation + 1);
  }
  return window;
}

Task<> Writer::write(Batch batch, Window window) {
  const Result<> written = co_await attempt(device_.write(window));
  if (!written) fail(written.error());
  while (in_flight_.front() != window.start()) {
    probe("log.landed_out_of_order");
    co_await progress_.wait();
  }
  for (size_t i = 0; i < batch.appends.size() && failure_.empty(); ++i) {
    // The original of a copy may have been released meanwhile.
    const Append& append = batch.appends[i];
    if (append.claim != Claim::kCopy || index_.holds(append.listing)) index_.add(batch.placed[i]);
  }
  space_.note_floor_stored(batch.floor);
  report_(batch.appends, failure_.empty() ? Verdict::kDurable : Verdict::kFailed);
  in_flight_.pop_front();
  mark_finished(batch);
}

void Writer::mark_finished(const Batch& batch) {
  for (size_t i = 0; i < kLanes; ++i) lanes_[i].finished = batch.finished[i];
  progress_.notify_all();
}

// Returns when another batch may start. One has just started.
Task<> Writer::await_room() {
  const Time overlap_from = env_.now() + kOverlapAfter;
  while (!in_flight_.empty() && env_.now() < overlap_from)
    co_await progress_.wait_until(overlap_from);
  while (in_flight_.size() >= kMostInFlight) co_await progress_.wait();
}

Task<> Writer::await_all_landed() {
  while (!in_flight_.empty()) co_await progress_.wait();
}

void Writer::move_to(ChunkId next) {
  if (!any_plain(head_.listings)) plain_chunks_.erase(head_.chunk);
  space_.close(head_.chunk);
  head_ = {next, head_.generation + 1, device_.layout().start_of(next), {}};
}

// The same batch records a floor that has risen, so that a start does not bring back what is free,
// and the marks that are due.
Task<> Writer::vouch_when_quiet() {
  const auto is_due = [this] {
    return !is_vouched_for_ || written_floor_ < space_.floor() || has_marks_to_write();
  };
  while (true) {
    while (!is_due()) co_await progress_.wait_until(env_.now() + 250ms);
    const uint64_t before = distance();
    co_await env_.sleep(kVouchAfter);
    if (distance() != before || !in_flight_.empty() || !is_due()) continue;
    probe("log.vouched");
    // Once is enough, even if there is no room for it.
    is_vouched_for_ = true;
    written_floor_ = space_.floor();
    co_await want_batch();
  }
}

Task<> Writer::write_batches() {
  while (true) {
    while (queued_bytes_ == 0 && !batch_wanted_) co_await arrived_.wait();
    const bool wanted = batch_wanted_;
    Batch batch = take_batch();
    if (!batch.refused.empty()) {
      probe("log.refused");
      report_(batch.refused, failure_.empty() ? Verdict::kFull : Verdict::kFailed);
    }
    const std::optional<ChunkId> next = choose_next(batch);
    bool blocked = false;
    if (batch.listings() > 0 || next || (wanted && failure_.empty() && room_after(0, 0) >= 0)) {
      Window window = lay_out(batch, next);
      tasks_.spawn(write(std::move(batch), std::move(window)));
      co_await (next || wanted ? await_all_landed() : await_room());
      if (next && failure_.empty()) move_to(*next);
    } else {
      blocked = batch.overflows && in_flight_.empty();
      co_await await_all_landed();
      mark_finished(batch);
    }
    if (wanted) {
      batch_wanted_ = false;
      progress_.notify_all();
    }
    if (blocked) {
      probe("log.waited_for_preparation");
      co_await space_.changed().wait();
    }
  }
}

Task<> Writer::prepare_chunks() {
  bool warned = false;
  UsualTime preparing;
  while (space_.prepared() < device_.layout().chunks && failure_.empty()) {
    const Time start = env_.now();
    const Result<> prepared = co_await attempt(device_.prepare(space_.prepared()));
    if (prepared) {
      space_.add_prepared();
      const Time rest_until = env_.now() + kPreparingRest * preparing.after(env_.now() - start);
      while (env_.now() < std::min(rest_until, shared_until_) && space_.has_spares()) {
        co_await space_.changed().wait_until(std::min(rest_until, shared_until_));
      }
    } else if (prepared.error().code() == Code::kNoSpace) {
      probe("log.file_system_full");
      if (!std::exchange(warned, true)) {
        spdlog::warn("the log cannot reach its full size: {}", prepared.error().what());
      }
      space_.set_can_grow(false);
      co_await env_.sleep(5s);
    } else {
      fail(prepared.error());
    }
  }
}

Task<> Writer::prepare_and_free(ChunkId chunk) {
  const Result<> prepared = co_await attempt(device_.prepare(chunk));
  if (!prepared && prepared.error().code() != Code::kNoSpace) fail(prepared.error());
  space_.close(chunk);
}

// The caller may be cancelled, but the chunk must stay aside while its zeros are in flight.
Task<> Writer::prepare_again(ChunkId chunk) {
  if (!failure_.empty()) co_return;
  space_.set_aside(chunk);
  tasks_.spawn(prepare_and_free(chunk));
  while (space_.chunk(chunk).held && space_.chunk(chunk).generation == 0) {
    co_await space_.changed().wait();
  }
}

void Writer::fail(const Error& error) {
  if (!failure_.empty()) return;
  probe("log.failed");
  failure_ = error.what();
  spdlog::error("the log takes no more writes until its drive is started again: {}", failure_);
  space_.changed().notify_all();
}

}  // namespace millpond::logstore
