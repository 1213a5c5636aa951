// A set of free blocks, kept as the fewest runs. It lives in memory only: a pool's free space is
// whatever its index does not name.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/pool/format.h"

namespace millpond::poolstore {

class FreeSpace {
 public:
  uint64_t blocks() const { return blocks_; }
  uint64_t longest() const { return by_length_.empty() ? 0 : by_length_.rbegin()->first; }

  void add(Run run);
  bool contains(Run run) const;
  // The first free blocks from `block` on. Their count is zero if there are none.
  Run first_from(uint64_t block) const;
  // `run` must be contained.
  void remove(Run run);

  // `count` blocks from the shortest run that has as many, or else all of the longest run.
  Run take(uint64_t count);

 private:
  void insert(Run run);
  void erase(Run run);

  absl::btree_map<uint64_t, uint64_t> by_start_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> by_length_;
  uint64_t blocks_ = 0;
};

// Free space of two kinds. Warm space has been written before, and is used first: writing to a hole
// in a file costs the file system a journal commit, which the log would wait for too.
struct Allocator {
  uint64_t free_blocks() const { return warm.blocks() + cold.blocks() + held.blocks(); }

  // Never fails if there are `count` free blocks, however scattered.
  Runs allocate(uint64_t count, bool avoid_cold = false);
  // The first free blocks from `block` on, `most` at most, and where they are. Null if none are.
  std::pair<FreeSpace*, Run> first_from(uint64_t block, uint64_t most);

  FreeSpace warm;
  FreeSpace cold;
  FreeSpace held;  // taken from the file system ahead, and used only once that has no more
};

}  // namespace millpond::poolstore
