// Which chunks of a log hold records that still count, and which are free. Belongs to the log's
// thread.
//
// A chunk is free exactly when it has been pre-written, is not the head, holds no such record, and
// is not pinned by a scattered segment. Pinned chunks count as outside the log, which goes on in
// the rest as a smaller log would.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "node/log/format.h"
#include "runtime/io/scheduler.h"

namespace millpond::logstore {

// How far into the reserve an append may go.
enum class Claim : uint8_t {
  kOrdinary,
  // A disk's first unacknowledged record. Until it is stored, the later ones cannot be released;
  // once it is, it can be released itself. So a log never fills with records that wait for others.
  kFront,
  kTrim,      // such a record that zeroes. If the pool is full too, only these can empty the log
  kRecovery,  // a takeover's, without which a dead owner's records cannot be released
  kCopy,      // records on their way out of a chunk that will then be free
};

class Space {
 public:
  struct Chunk {
    Generation generation = 0;
    uint64_t live_bytes = 0;
    uint32_t pins = 0;
    bool held = false;  // by the writer or by recovery, and so not free even if empty
  };

  explicit Space(const Layout& layout);

  const Layout& layout() const { return layout_; }
  const Chunk& chunk(ChunkId id) const { return chunks_[id]; }
  // Three measures of the records that count.
  uint64_t live_bytes() const { return live_bytes_; }
  uint64_t live_credits() const { return live_credits_; }
  uint64_t live_pool_bytes() const { return live_pool_bytes_; }
  uint64_t added_bytes() const { return added_bytes_; }    // ever
  uint64_t filled_bytes() const { return filled_bytes_; }  // likewise, in chunks opened
  uint64_t pinned_bytes() const { return uint64_t{layout_.chunk_bytes} * pinned_; }
  uint64_t capacity_bytes() const { return uint64_t{layout_.chunk_bytes} * obtainable_; }
  // What ordinary appends can fill, not counting the head.
  uint64_t ordinary_bytes() const;
  // The same with the pinned chunks.
  uint64_t whole_bytes() const { return uint64_t{layout_.chunk_bytes} * ordinary_chunks(); }
  // What takeovers can append to a log that is otherwise full.
  uint64_t recovery_bytes() const {
    return uint64_t{layout_.chunk_bytes} * (reserve(Claim::kFront) - reserve(Claim::kRecovery));
  }
  // The share of ordinary_bytes() that is in use: at 1 the log is full.
  double fill() const;
  Generation floor() const { return in_use_.empty() ? 0 : in_use_.begin()->first; }
  // The same, but for chunks that are only pinned.
  Generation live_floor() const;
  // What has overflowed counts as later than any generation.
  Generation generation_at(uint64_t position) const {
    return position >= kOverflowAt ? UINT64_MAX : chunks_[layout_.chunk_at(position)].generation;
  }
  // Whether a start would bring back nothing that is free, or that is only pinned.
  bool is_floor_stored() const { return pinned_ == 0 && stored_floor_ >= floor(); }
  void note_floor_stored(Generation floor) { stored_floor_ = floor; }
  // How much had been written, over the log's life, up to `position` in a chunk in use. What has
  // overflowed counts as the oldest.
  uint64_t distance(uint64_t position) const;
  // The closed chunk with no pin and the fewest live bytes; of equals, the oldest.
  std::optional<ChunkId> emptiest(const absl::btree_set<Generation>& except) const;

  // Whether `claim` allows appending after `more_chunks` have been taken.
  bool allows(Claim claim, uint32_t more_chunks) const;
  // What hosts may be promised for records of any lengths, if the head has that much left.
  struct Room {
    uint64_t ordinary = 0;
    uint64_t front = 0;  // with half of that reserve. The rest is for promises that were too large
  };
  Room room(uint64_t head_bytes) const;
  // Nothing while the only free chunks have yet to be pre-written.
  std::optional<ChunkId> first_free() const;
  void open(ChunkId id, Generation generation);
  void close(ChunkId id);

  void add(const Listing& listing);
  void remove(const Listing& listing);
  // The batches in the pool with records that count. Of the measures, only live_pool_bytes() has
  // them.
  size_t overflow_batches() const { return overflowed_.size(); }
  bool needs_overflow_at(uint64_t position) const { return overflowed_.contains(position); }

  // Whether enough of the log would be left if every chunk in use were pinned.
  bool can_lend() const;
  // Whether the pool gives pins back as fast as it takes them. If so, less need be left.
  void note_settling(bool keeps_up) { settling_keeps_up_ = keeps_up; }
  // Lending will soon stop, unless settling keeps up.
  bool needs_room() const;
  // What the log can take before that, and before it stops even so.
  uint64_t slack_bytes() const {
    return lendable_bytes() - std::min(lendable_bytes(), used_bytes());
  }
  uint64_t headroom_bytes() const;
  // More is pinned than it would lend without settling.
  bool is_overlent() const;
  // As ordinary_bytes(), but with the pinned chunks if they will soon be free.
  uint64_t room_for_records() const;
  void pin(ChunkId id);
  void unpin(ChunkId id);

  uint32_t prepared() const { return prepared_; }
  void add_prepared();
  // Whether it is free, and a start would know that.
  bool is_forgotten(ChunkId id) const {
    return free_.contains(id) && chunks_[id].generation < std::max<Generation>(stored_floor_, 1);
  }
  // Keeps a forgotten chunk from the writer until it is closed.
  void set_aside(ChunkId id);
  bool has_spares() const { return free_.size() > 4 + layout_.chunks / 32; }
  // While the file system is full, chunks that have not been pre-written do not count.
  void set_can_grow(bool can_grow);

  // Notified when a chunk is opened or freed, or a batch in the pool.
  Condition& changed() { return changed_; }

 private:
  uint32_t reserve(Claim claim) const;
  uint32_t ordinary_chunks() const;
  uint64_t lendable_bytes() const { return whole_bytes() * 2 / 3; }
  uint64_t used_bytes() const { return uint64_t{layout_.chunk_bytes} * in_use_.size(); }
  uint32_t free_chunks() const { return obtainable_ - static_cast<uint32_t>(in_use_.size()); }
  void free_if_unused(ChunkId id);

  Layout layout_;
  std::vector<Chunk> chunks_;
  absl::btree_map<Generation, ChunkId> in_use_;
  absl::btree_set<ChunkId> free_;
  absl::btree_map<uint64_t, uint32_t> overflowed_;  // the records of each batch, by its position
  uint32_t prepared_ = 0;
  uint32_t obtainable_;
  uint32_t pinned_ = 0;
  bool settling_keeps_up_ = false;
  Generation stored_floor_ = 0;
  uint64_t added_bytes_ = 0;
  uint64_t filled_bytes_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t live_credits_ = 0;
  uint64_t live_pool_bytes_ = 0;
  Condition changed_;
};

}  // namespace millpond::logstore
