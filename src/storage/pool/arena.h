// The memory of an ExtentCache: slabs of blocks, each made once and then reused for good,
// unless it is borrowed. Any thread may take them, one thread at a time.
//
// The first touch of a page is dear, most of all on a virtual machine. So a worker makes and
// touches slabs a little ahead of their use, and an arena that is not used takes no memory. Or, if
// it is told to, all of them at once, since a storm is the worst time to do it.
#pragma once

#include <memory>
#include <vector>

#include "protocol/pool/seal.h"
#include "runtime/base/mutex.h"
#include "runtime/io/remote.h"

namespace millpond::pool {

// Which blocks a cache keeps. One for packed blocks too can hold twice as many, if they are small.
enum class Keeps : bool { kPlain, kAny };

struct Slab {
  // Consecutive slots of one segment, which lie together in the slab.
  struct Extent {
    SegmentId segment;
    uint64_t used_at = 0;
    uint16_t slot = 0;
    uint8_t at = 0;  // its first block's number in the slab
    uint8_t count = 0;
    bool proven = false;  // it has been read more than once
    bool favoured = false;
    bool forgotten = false;
  };
  // Which blocks of a stretch of a segment left the cache, and when they had last been used.
  struct Ghost {
    uint32_t fingerprint = 0;
    uint32_t blocks = 0;  // a bit for each
    uint64_t used_at = 0;
  };

  Slab(uint32_t blocks, Keeps kind);

  uint32_t filled() const { return extents.empty() ? 0 : extents.back().at + extents.back().count; }
  // How many more blocks it can take, whatever their sizes.
  uint32_t room() const { return room_beside(filled(), start(filled())); }
  uint32_t room_beside(uint32_t blocks, size_t bytes) const;
  size_t bytes_in(const Extent& extent) const {
    return start(extent.at + extent.count) - start(extent.at);
  }
  size_t start(uint32_t at) const;
  // While it is, what it holds must stay where it is.
  bool is_lent() const { return memory.is_shared(); }

  SealedRun lend(uint32_t at, uint32_t count) const;
  // They may come from further on in this slab.
  void put(uint32_t at, const SealedRun& run);

  uint32_t capacity;  // in blocks of the largest size
  Keeps keeps;
  Bytes memory;  // the blocks, their seals and, if they may be packed, their SealedRun::bounds
  std::vector<Extent> extents;  // in the order in which they lie
  std::vector<Ghost> ghosts;    // its part of the cache's table
};

class Arena {
 public:
  // `capacity_bytes` includes the cache's bookkeeping.
  Arena(Env& env, uint64_t capacity_bytes, Keeps keeps = Keeps::kPlain);

  uint32_t slab_blocks() const { return slab_blocks_; }
  size_t most_slabs() const { return most_slabs_; }
  size_t spare_slabs() const;
  // Those that have been taken. They never move.
  const std::vector<std::unique_ptr<Slab>>& slabs() const { return slabs_; }

  bool can_take() const { return slabs_.size() < limit_; }
  // An empty slab.
  Slab& take();
  // What it has beyond its capacity, in slabs that are taken or not.
  uint64_t borrowed_bytes() const;
  // Says how many of the slabs that have been taken must go back. They are the last.
  size_t borrow_at_most(uint64_t bytes);
  std::unique_ptr<Slab> give_back();
  // Has the worker make all the rest.
  void commit();

 private:
  bool wants_spares() const;
  void start_maker();
  bool keep_spares(std::span<std::unique_ptr<Slab>> made);
  Task<> make_spares();

  Env& env_;
  Keeps keeps_;
  uint32_t slab_blocks_;
  size_t most_slabs_;
  size_t limit_ = most_slabs_;  // with those that it may borrow
  mutable Mutex mutex_;         // between the maker and whoever takes
  bool committed_ = false;
  bool is_making_ = false;
  std::vector<std::unique_ptr<Slab>> slabs_;
  std::vector<std::unique_ptr<Slab>> spares_;
  const Remote<Arena> maker_;
  Remote<Arena>::Home home_;
};

}  // namespace millpond::pool
