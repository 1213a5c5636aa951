// One disk's large writes that go straight to segments, with only a pointer in the log. Owned by
// the host's thread. journal/large-writes.md has the reasons.
//
// Such a segment holds acknowledged data that no map names yet. StraightFloor keeps it from the
// sweep, and the nodes keep it from being missed by repair: see node/pool/versions.h.
#pragma once

#include "host/disk/arrival.h"
#include "host/disk/stack.h"
#include "host/disk/straight_floor.h"
#include "storage/pool/writer.h"

namespace millpond::disk {

class Straight {
 public:
  // One part of a write. Its segment is deleted with it, unless its pointer has been numbered.
  class Draft {
   public:
    Draft(Straight& straight, uint64_t offset, uint64_t length);
    Draft(const Draft&) = delete;
    ~Draft();

    const uint64_t offset;
    const uint64_t length;

   private:
    friend class Straight;

    Straight& straight_;
    const pool::SegmentId first_name_;
    pool::Writer writer_;
    std::optional<log::Record> pointer_;
    bool is_done_ = false;
    bool is_late_ = false;
    bool is_numbered_ = false;
    Condition done_;
  };
  using Drafts = std::vector<std::shared_ptr<Draft>>;

  // Adds to a count for as long as it lasts.
  class [[nodiscard]] Share {
   public:
    Share(uint64_t& count, uint64_t amount) : count_(count), amount_(amount) { count_ += amount_; }
    Share(const Share&) = delete;
    ~Share() { count_ -= amount_; }

   private:
    uint64_t& count_;
    const uint64_t amount_;
  };

  Straight(Context& context, const Ownership& ownership, const Stack& stack)
      : context_(context), ownership_(ownership), stack_(stack), tasks_(context.env) {}

  void inherit(Seq last);
  // Whether the floor needs a destage, even of nothing, to pass what an earlier owner left.
  bool floor_lags() const;

  // For a move to another loop, while it is idle.
  using Names = std::pair<pool::SegmentId, StraightFloor>;
  bool is_idle() const { return tasks_.empty(); }
  Names names() const { return {next_, floor_}; }
  void go_on_from(Names names) { std::tie(next_, floor_) = std::move(names); }

  // Every write holds one until it is answered.
  Share note_write(uint64_t offset, uint64_t length);
  // Whether this write is part of a stream, which wants bandwidth more than a quick answer.
  bool suits(uint64_t offset, uint64_t length) const {
    return is_large(offset, length) && is_streaming();
  }

  // Returns once every part is in the pool, or it is no longer worth waiting for the rest.
  Task<Drafts> store(const Arrival& arrival);
  // The record that the caller must number as `seq` at once. Nothing if that part has to go through
  // the log after all.
  std::optional<log::Record> take_pointer(Draft& draft, Seq seq);

  // A pointer must lie in the layer that its segment is named for. So a snapshot holds one of these
  // until it has committed, and cuts no earlier than last_pointer().
  Share pause() { return {pauses_, 1}; }
  Seq last_pointer() const { return floor_.last_pointer(); }

  uint32_t next_counter() const { return next_.counter; }
  // Whether a pointer may yet be numbered to a segment with a lower counter.
  bool is_writing_below(uint32_t counter) const { return floor_.is_writing_below(counter); }

  // For a commit of both records, in which `layer` is the one that is filling.
  void raise_floor(const pb::Disk& disk, pb::Layer& layer);

 private:
  bool is_large(uint64_t offset, uint64_t length) const {
    return length >= context_.budget.least_straight() && (offset | length) % kBlockBytes == 0;
  }
  bool is_streaming() const;
  void note_shallow_write(uint64_t length);
  Duration patience() const;
  Task<> write(std::shared_ptr<Draft> draft, std::vector<pool::Block> blocks);

  Context& context_;
  const Ownership& ownership_;
  const Stack& stack_;

  uint64_t queued_bytes_ = 0;  // of large writes
  uint64_t run_bytes_ = 0;     // of those that have found a deep queue, with no long gap
  Time run_ends_ = Time::min();
  int64_t bytes_until_trial_ = 0;  // of those that overlap another, and go through the log
  Time shallow_run_ends_ = Time::min();
  Duration usual_wait_ = 20ms;
  size_t late_drafts_ = 0;
  Time resting_until_ = Time::min();
  uint64_t pauses_ = 0;

  pool::SegmentId next_;  // its counter runs on from layer to layer
  StraightFloor floor_;
  TaskGroup tasks_;
};

}  // namespace millpond::disk
