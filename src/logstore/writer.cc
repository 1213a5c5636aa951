#include "logstore/writer.h"

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace millpond::logstore {
namespace {

using log::Verdict;

constexpr uint64_t kSmallRecordBytes = 32 * kKiB;
constexpr uint64_t kMaxQueuedBytes = 256 * kMiB;
// A lane's share of one batch. While small appends are arriving, the other lanes get the smaller
// one, since everybody in a batch waits for all of it.
constexpr uint64_t kShareBytes = 4 * kMiB;
constexpr uint64_t kModestShareBytes = 512 * kKiB;
constexpr Duration kSharedFor = 100ms;

}  // namespace

Writer::Writer(Env& env, Device& device, Space& space, Index& index, Recovered start, Report report)
    : env_(env),
      device_(device),
      space_(space),
      index_(index),
      head_(std::move(start.head)),
      damaged_(start.damaged),
      report_(std::move(report)),
      tasks_(env) {
  tasks_.spawn(write_batches());
  tasks_.spawn(prepare_chunks());
}

void Writer::submit(Append append) {
  if (queued_bytes_ > kMaxQueuedBytes) {
    probe("log.queue_full");
    report_({&append, 1}, Verdict::kFull);
    return;
  }
  const LaneId bulk_or_small = append.data.size() > kSmallRecordBytes ? kBulk : kSmall;
  Lane& lane = lanes_[append.claim == Claim::kCopy ? kCopies : bulk_or_small];
  queued_bytes_ += append.listing.stored_bytes();
  ++lane.submitted;
  lane.queue.push_back(std::move(append));
  arrived_.notify_all();
}

Task<> Writer::settle() {
  std::array<uint64_t, kLanes> submitted{};
  for (size_t lane = 0; lane < kLanes; ++lane) submitted[lane] = lanes_[lane].submitted;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    while (lanes_[lane].settled < submitted[lane]) co_await settled_.wait();
  }
}

Task<> Writer::clear_damage() {
  damaged_ = false;
  batch_wanted_ = true;
  arrived_.notify_all();
  while (batch_wanted_) co_await settled_.wait();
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
    const bool fits =
        room_after(batch.appends.size() + 1, batch.data_bytes + append.data.size()) >= 0;
    // The reserve for front records may be the head itself, which only closing can free.
    const bool swaps_head = !fits && append.claim == Claim::kFront && batch.appends.empty() &&
                            space_.chunk(head_.chunk).live_bytes == 0;
    const bool allowed =
        failure_.empty() && space_.allows(append.claim, fits || swaps_head ? 0 : 1);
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
      batch.data_bytes += append.data.size();
    }
    (allowed ? batch.appends : batch.refused).push_back(std::move(append));
  }
}

Writer::Batch Writer::take_batch() {
  if (!lanes_[kSmall].queue.empty()) shared_until_ = env_.now() + kSharedFor;
  Batch batch;
  const size_t first = first_lane_;
  for (size_t i = 0; i < kLanes && !batch.stays_empty; ++i) {
    take_from(static_cast<LaneId>((first + i) % kLanes), batch);
  }
  return batch;
}

// A chunk is closed by the same write as its last records, so a nearly full one is closed early.
std::optional<ChunkId> Writer::choose_next(const Batch& batch) const {
  const bool nearly_full =
      !batch.appends.empty() &&
      room_after(batch.appends.size(), batch.data_bytes) < static_cast<int64_t>(2 * kBlockBytes);
  const bool closes = batch.overflows || (nearly_full && space_.allows(Claim::kOrdinary, 1));
  return closes ? space_.first_free() : std::nullopt;
}

Task<> Writer::write(Batch& batch, std::optional<ChunkId> next) {
  const Header header{.generation = head_.generation,
                      .floor = space_.floor(),
                      .next = next.value_or(kNoChunk),
                      .prepared = space_.prepared(),
                      .damaged = damaged_};
  const size_t count = batch.appends.size();
  std::vector<Bytes> data;
  data.reserve(count);
  for (Append& append : batch.appends) {
    head_.listings.push_back(append.listing);
    data.push_back(std::move(append.data));
  }
  const std::span<Listing> listings = std::span(head_.listings).last(count);
  const uint64_t batch_end = head_.position + framed_bytes(count, batch.data_bytes);
  Window window =
      device_.allocate(head_.position, next ? device_.layout().end_of(head_.chunk) : batch_end);
  window.put_batch(header, listings, data);
  data.clear();
  if (next) {
    window.put_summary(header, head_.listings, batch_end);
    space_.open(*next, head_.generation + 1);
  }

  co_await device_.write(window);

  for (size_t i = 0; i < count; ++i) {
    // The original of a copy may have been released meanwhile.
    const Append& append = batch.appends[i];
    if (append.claim != Claim::kCopy || index_.holds(append.listing)) index_.add(listings[i]);
  }
  head_.position = batch_end;
  if (next) {
    space_.close(std::exchange(head_.chunk, *next));
    ++head_.generation;
    head_.position = device_.layout().start_of(*next);
    head_.listings.clear();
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
    const bool writes =
        !batch.appends.empty() || next || (wanted && failure_.empty() && room_after(0, 0) >= 0);
    if (writes) {
      const Result<> written = co_await attempt(write(batch, next));
      if (!written) fail(written.error());
      report_(batch.appends, written ? Verdict::kDurable : Verdict::kFailed);
    }
    for (Lane& lane : lanes_) lane.settled = lane.submitted - lane.queue.size();
    if (wanted) batch_wanted_ = false;
    settled_.notify_all();
    if (!writes && batch.overflows) {
      probe("log.waited_for_preparation");
      co_await space_.changed().wait();
    }
  }
}

Task<> Writer::prepare_chunks() {
  bool warned = false;
  while (space_.prepared() < device_.layout().chunks && failure_.empty()) {
    const Result<> prepared = co_await attempt(device_.prepare(space_.prepared()));
    if (prepared) {
      space_.add_prepared();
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

void Writer::fail(const Error& error) {
  if (!failure_.empty()) return;
  probe("log.failed");
  failure_ = error.what();
  spdlog::error("the log takes no more writes until this node restarts: {}", failure_);
  space_.changed().notify_all();
}

}  // namespace millpond::logstore
