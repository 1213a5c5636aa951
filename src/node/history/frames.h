// A queue of frames of any size in a pool's extents, for one thread. Blocks are numbered in the
// order of writing. A frame is durable before the next begins, and no two share a block, so a power
// failure can tear only the last.
#pragma once

#include <deque>
#include <functional>

#include "node/pool/store.h"

namespace millpond::history {

class Frames {
 public:
  // By the blocks' numbers.
  using Span = poolstore::Run;

  Frames(Env& env, poolstore::Store& pool) : env_(env), pool_(pool) {}

  struct Found {
    uint64_t last_begun = 0;  // the first block of the latest frame of which any block is there
    uint64_t end = 1;         // past every block
    bool is_unreadable = false;
  };
  // Visits every whole frame, in order, those that have been trimmed too.
  Task<Found> load(std::function<void(Span, const Bytes&)> visit);
  // After load: keeps these blocks, and goes on from their end.
  Task<> resume(Span live);

  Span live() const { return {first_, end_ - first_}; }
  // One at a time, and never cancelled. Throws kNoSpace, or kUnavailable if the pool takes no
  // writes.
  Task<Span> append(std::string frame);
  // Neighbouring frames. Throws kStale if they have been trimmed, kDamaged or kIo.
  Task<std::vector<Bytes>> read(Span span);
  void trim(uint64_t first);

  uint64_t extent_blocks() const;
  // Takes a step towards having room for that many blocks, and returns whether it has.
  Task<bool> grow_towards(uint64_t blocks);
  void shrink_to(uint64_t blocks);

 private:
  struct Extent {
    uint64_t number = 0;  // of its first block; zero if that is bad
    poolstore::Run run;
  };

  poolstore::Runs runs_of(Span span) const;
  Task<Result<Bytes>> read_run(poolstore::Run run);
  Task<> write_run(poolstore::Run run, Bytes blocks);

  Env& env_;
  poolstore::Store& pool_;
  std::deque<Extent> used_;
  std::vector<poolstore::Run> free_;
  uint64_t first_ = 1;
  uint64_t end_ = 1;
};

}  // namespace millpond::history
