// Group commit: the only writer of a log's device. Belongs to the log's thread.
//
// A batch takes whatever has arrived, and an idle log waits for nobody. If the device is slow to
// finish one, a few more may start behind it in the same chunk. Batches land in order: a record is
// indexed and answered only once its batch and all earlier ones are durable. After a failed write
// nothing more is written.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "node/log/recovery.h"
#include "protocol/log/protocol.h"
#include "runtime/io/task_group.h"

namespace millpond::logstore {

// Somebody is waiting for a record up to this size. Larger ones are bulk, which wants bandwidth.
inline constexpr uint64_t kSmallRecordBytes = 32 * kKiB;
inline bool is_small(const Entry& entry) {
  return std::min(entry.data_bytes(), entry.guest_bytes()) <= kSmallRecordBytes;
}

struct Peer;

struct Append {
  Listing listing;  // for a copy, with the place that it comes from
  Bytes data;
  Claim claim = Claim::kOrdinary;
  std::shared_ptr<Peer> from;  // none for a copy
};

class Writer {
 public:
  // Hears of every append exactly once, a batch at a time.
  using Report = std::function<void(std::span<const Append>, log::Verdict)>;

  Writer(Env& env, Device& device, Space& space, Index& index, Recovered start, Report report);

  void submit(Append append);
  // The mark goes with the next batch, or with an empty one if none comes soon. Nobody waits for
  // it.
  void submit(const pb::Mark& mark);
  // Returns once all that had been submitted is durable and indexed, or has been refused.
  Task<> drain();

  // Space::distance of the next batch.
  uint64_t distance() const { return space_.distance(head_.position); }
  // The head's chunk, and the end of the batches that have landed in it.
  struct Landed {
    ChunkId chunk;
    Generation generation;
    uint64_t end;
  };
  Landed landed() const {
    return {head_.chunk, head_.generation,
            in_flight_.empty() ? head_.position : in_flight_.front()};
  }
  // Goes on in another chunk if it can, so that a start will read this one by its summary.
  Task<> close_head();
  // Pre-writes a chunk that Space has forgotten.
  Task<> prepare_again(ChunkId chunk);
  // The chunks that may hold plain records, be they released. Those that are free are used first,
  // and a chunk that is closed has been written over from end to end.
  const absl::btree_set<ChunkId>& plain_chunks() const { return plain_chunks_; }
  void note_plain(ChunkId chunk) { plain_chunks_.insert(chunk); }
  std::optional<ChunkId> next_free() const;
  // Of the appends that are in no batch yet.
  uint64_t queued_bytes() const { return queued_bytes_; }
  Space::Room room() const { return space_.room(std::max<int64_t>(room_after(0, 0), 0)); }
  // Empty while the device works.
  const std::string& failure() const { return failure_; }

  // Whether unknown records are missing. Every batch carries this, so that it outlives the damage.
  bool damaged() const { return damaged_; }
  // Returns once a batch says so, or at once if the log has no room for one.
  Task<> clear_damage();
  bool began_blank() const { return began_blank_; }
  bool began_untouched() const { return began_untouched_; }

 private:
  // Each lane keeps its order, and has its own share of a batch.
  enum LaneId : uint8_t { kSmall, kBulk, kCopies, kLanes };
  struct Lane {
    std::deque<Append> queue;
    uint64_t submitted = 0;
    uint64_t finished = 0;
  };
  struct Batch {
    std::vector<Append> appends;
    std::vector<Append> refused;
    std::vector<Listing> marks;
    uint64_t data_bytes = 0;
    Generation floor = 0;                     // in its header
    bool overflows = false;                   // something is waiting for the next chunk
    bool stays_empty = false;                 // so that the chunk which it closes is free at once
    std::array<uint64_t, kLanes> finished{};  // each lane's count, once it has landed
    std::vector<Listing> placed;              // its appends and then its marks, with their places

    uint64_t listings() const { return appends.size() + marks.size(); }
  };

  Task<> write_batches();
  Task<> vouch_when_quiet();
  Task<> want_batch();
  Task<> prepare_chunks();
  Task<> prepare_and_free(ChunkId chunk);
  Batch take_batch();
  void take_from(LaneId lane, Batch& batch);
  bool has_marks_to_write();
  void take_marks(Batch& batch);
  uint64_t share_of(LaneId lane) const;
  int64_t room_after(uint64_t listings, uint64_t data_bytes) const;
  std::optional<ChunkId> choose_next(const Batch& batch) const;
  Window lay_out(Batch& batch, std::optional<ChunkId> next);
  Task<> write(Batch batch, Window window);
  void mark_finished(const Batch& batch);
  Task<> await_room();
  Task<> await_all_landed();
  void move_to(ChunkId next);
  void fail(const Error& error);

  Env& env_;
  Device& device_;
  Space& space_;
  Index& index_;
  Head head_;
  std::deque<uint64_t> in_flight_;  // the position of each batch that has not landed
  absl::btree_set<ChunkId> plain_chunks_;
  bool damaged_;
  const bool began_blank_;
  const bool began_untouched_;
  bool is_vouched_for_ = false;  // a batch says that every record before it is durable
  Generation written_floor_ = 0;
  bool batch_wanted_ = false;  // even an empty one
  Generation to_close_ = 0;
  Report report_;
  std::string failure_;
  std::array<Lane, kLanes> lanes_;
  LaneId first_lane_ = kSmall;
  uint64_t queued_bytes_ = 0;
  Time shared_until_;  // small appends have been arriving
  Condition arrived_;
  Condition progress_;
  TaskGroup tasks_;
};

}  // namespace millpond::logstore
