// Room in the drive's pool for records that restore a lost copy, when the log itself has none.
// Belongs to the log's thread. No other record goes there, so guests' writes cannot use it up.
//
// Each batch is a run of bytes that the pool keeps whole or not at all. Its records are in the
// index like any others, at positions past every log's end, and it is erased with the last of them.
// Its first block, which has its table, is repeated at its end. A start that can read neither has
// changed the node's boot, so owners copy its records again. The batch is kept until then.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "node/log/writer.h"

namespace millpond::logstore {

// The pool's side: see poolstore::Store::put_overflow. Without `put`, nothing overflows.
struct OverflowPool {
  std::vector<uint64_t> batches;  // that it has at the start
  std::function<Task<uint64_t>(Bytes batch, uint64_t owed_bytes)> put;
  std::function<Task<Bytes>(uint64_t batch, uint64_t offset, uint64_t size)> read;
  std::function<void(uint64_t batch)> erase;
};

class Overflow {
 public:
  Overflow(OverflowPool pool, NodeId node, Space& space, Index& index)
      : pool_(std::move(pool)), layout_{.secret = node}, space_(space), index_(index) {}

  // After the log's own recovery.
  Task<> load();
  // For an append that the log has refused. False if it may not overflow either.
  bool take(const Append& append);
  // Whole blocks of one batch.
  Task<Bytes> read(uint64_t position, uint64_t size);

  // These run until cancelled.
  Task<> write_batches(Writer::Report report);
  Task<> erase_released();

  // Tries again to load the batches that the start could not, and erases them once none is needed.
  Task<> outlast_unread(Env& env, std::function<Task<bool>()> may_be_needed);

 private:
  struct Table {
    std::vector<Listing> listings;
    Bytes block;  // that holds it
  };

  Task<std::optional<Table>> read_table(uint64_t batch, uint64_t offset, uint64_t size);
  Task<bool> try_load(uint64_t batch);
  Task<> write(std::span<const Append> appends);
  void add(uint64_t batch, std::vector<Listing> listings);

  OverflowPool pool_;
  Layout layout_;  // only its secret, which outlasts a log that is replaced
  Space& space_;
  Index& index_;
  std::map<uint64_t, uint64_t> batches_;    // the pool's name for each, by its position
  std::map<uint64_t, Bytes> first_blocks_;  // of batches whose own is bad, by the pool's name
  std::vector<uint64_t> unread_;
  uint64_t last_position_ = 0;
  std::deque<Append> queue_;
  uint64_t queued_bytes_ = 0;
  Condition arrived_;
};

}  // namespace millpond::logstore
