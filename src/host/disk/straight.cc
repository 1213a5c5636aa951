#include "host/disk/straight.h"

#include <algorithm>

#include "host/disk/pointer.h"
#include "protocol/packing/piece.h"
#include "protocol/pool/reference.h"
#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// In writes of the least size. With fewer queued, the pool's two syncs cost more than they save.
constexpr uint64_t kDeepQueue = 8;
constexpr Duration kLongestGap = 1s;

constexpr Duration kTrial = 20ms;
constexpr Duration kLongestShallowGap = 100ms;
constexpr int64_t kBatchesBeforeTrial = 2;
constexpr int64_t kBatchesBetweenTrials = 16;

// A write that takes this many times the usual is sent through the log, which can do without a
// node.
constexpr int kLateAfter = 3;
constexpr Duration kLeastPatience = 50ms;
constexpr Duration kGiveUpAfter = 5s;
constexpr Duration kRestAfterFailure = 1s;

// Apart from those that are zeros. Their checksums stand for the records', so it gives nothing if
// one of those has changed in memory. The appender deals with that.
std::optional<std::vector<pool::Block>> blocks_to_store(std::span<const log::Record> records) try {
  std::vector<pool::Block> blocks;
  blocks.reserve(records.size() * log::kMaxRecordBytes / kBlockBytes);
  for (const auto& [header, data] : records) {
    uint64_t block = header.offset / kBlockBytes;
    pool::LoggedRecord pieces;
    for (Bytes& piece : packing::split(data, header.length / kBlockBytes)) {
      const uint32_t sum = pieces.parts.emplace_back(checksum(piece));
      pieces.sizes.push_back(static_cast<uint16_t>(piece.size()));
      if (!packing::holds_zeros(piece)) blocks.push_back({block, std::move(piece), sum});
      ++block;
    }
    if (pool::join_pieces(pieces.parts, pieces.sizes) != header.data_checksum) return std::nullopt;
  }
  return blocks;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

Straight::Draft::Draft(Straight& straight, uint64_t offset, uint64_t length)
    : offset(offset),
      length(length),
      straight_(straight),
      first_name_(straight.next_),
      writer_(straight.context_.pool, straight.next_, pool::Purpose::kGuest) {
  straight_.floor_.begin_write(first_name_.counter);
}

Straight::Draft::~Draft() {
  straight_.floor_.end_write(first_name_.counter);
  if (is_late_) --straight_.late_drafts_;
  if (!is_numbered_) writer_.discard();
}

Straight::Share Straight::note_write(uint64_t offset, uint64_t length) {
  if (!is_large(offset, length)) return {queued_bytes_, 0};
  if (queued_bytes_ + length >= kDeepQueue * context_.budget.least_straight()) {
    const Time now = context_.env.now();
    run_bytes_ = (now < run_ends_ ? run_bytes_ : 0) + length;
    run_ends_ = now + kLongestGap;
  }
  if (queued_bytes_ > 0 && !is_streaming()) note_shallow_write(length);
  return {queued_bytes_, length};
}

// If the log answers as fast as the socket delivers, a client's queue is on its own side, unseen.
// Straight writes take longer, so a short trial of them shows how deep it is.
void Straight::note_shallow_write(uint64_t length) {
  const Time now = context_.env.now();
  const auto batch = static_cast<int64_t>(context_.budget.batch);
  if (now >= std::exchange(shallow_run_ends_, now + kLongestShallowGap)) {
    bytes_until_trial_ = kBatchesBeforeTrial * batch;
  }
  bytes_until_trial_ -= static_cast<int64_t>(length);
  if (bytes_until_trial_ > 0) return;
  probe("straight.trial");
  bytes_until_trial_ = kBatchesBetweenTrials * batch;
  run_bytes_ = batch;
  run_ends_ = std::max(run_ends_, now + kTrial);
}

bool Straight::is_streaming() const {
  const Time now = context_.env.now();
  return run_bytes_ >= context_.budget.batch && now < run_ends_ && now >= resting_until_ &&
         late_drafts_ == 0 && pauses_ == 0 && ownership_.record().cuts().empty();
}

Duration Straight::patience() const { return std::max(kLateAfter * usual_wait_, kLeastPatience); }

Task<Straight::Drafts> Straight::store(const Arrival& arrival) {
  const pb::Layer& layer = stack_.filling().record;
  next_.layer = layer.id();
  next_.term = layer.term() | pool::kStraight;
  Drafts drafts;
  for (uint64_t done = 0; done < arrival.size(); done += log::kMaxPointedBytes) {
    const uint64_t length = std::min(log::kMaxPointedBytes, arrival.size() - done);
    drafts.push_back(std::make_shared<Draft>(*this, arrival.offset() + done, length));
    if (auto blocks = blocks_to_store(arrival.records(done, length))) {
      tasks_.spawn(write(drafts.back(), std::move(*blocks)));
    } else {
      drafts.back()->is_done_ = true;
    }
  }
  const Time deadline = context_.env.now() + patience();
  for (const std::shared_ptr<Draft>& draft : drafts) {
    if (!draft->is_done_) co_await draft->done_.wait_until(deadline);
    if (draft->is_done_) continue;
    probe("straight.late");
    draft->is_late_ = true;
    ++late_drafts_;
  }
  co_return drafts;
}

// It outlives a caller that has stopped waiting, so that the pool's client learns which node is
// at fault.
Task<> Straight::write(std::shared_ptr<Draft> draft, std::vector<pool::Block> blocks) {
  Env& env = context_.env;
  const Time began = env.now();
  std::vector<bool> stored(draft->length / kBlockBytes);
  for (const pool::Block& block : blocks) stored[block.tag - draft->offset / kBlockBytes] = true;
  if (blocks.empty()) {
    // They take no room in the log, or in the pool.
  } else if (const Result<pool::Address> segment = co_await attempt(
                 with_timeout(env, kGiveUpAfter, draft->writer_.write(std::move(blocks))))) {
    draft->pointer_ = make_pointer(draft->offset, *segment, stored);
    usual_wait_ += (std::min(env.now() - began, patience()) - usual_wait_) / 8;
  } else {
    probe("straight.failed");
    resting_until_ = env.now() + kRestAfterFailure;
  }
  draft->is_done_ = true;
  draft->done_.notify_all();
}

std::optional<log::Record> Straight::take_pointer(Draft& draft, Seq seq) {
  if (!draft.pointer_) return std::nullopt;
  if (pauses_ > 0 || draft.first_name_.layer != ownership_.record().layer()) {
    probe("straight.overtaken_by_cut");
    return std::nullopt;
  }
  probe("straight.pointer");
  draft.is_numbered_ = true;
  floor_.note_pointer(seq, draft.first_name_.counter);
  return draft.pointer_;
}

void Straight::inherit(Seq last) {
  floor_.inherit(last);
  const pb::Disk& disk = ownership_.record();
  if (log::term_of(disk.epochs(0).id()) != disk.term()) {
    floor_.inherit_unfinished(stack_.filling().record.term());
  }
}

bool Straight::floor_lags() const { return floor_.spares_unfinished(stack_.filling().record); }

void Straight::raise_floor(const pb::Disk& disk, pb::Layer& layer) {
  floor_.note_destaged(ownership_.record().destaged());
  floor_.raise(disk, layer, next_.counter);
}

}  // namespace millpond::disk
