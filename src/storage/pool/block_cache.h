// A bounded cache of blocks, for one thread. It takes memory only as it fills.
//
// Eviction is S3-FIFO: a new block waits in a short queue, and moves to the main one only if it is
// read again meanwhile, or comes back soon after leaving. So a scan displaces little.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "protocol/pool/seal.h"

namespace millpond::pool {

class BlockCache {
 public:
  // `capacity_bytes` includes the cache's own bookkeeping.
  explicit BlockCache(uint64_t capacity_bytes);

  // Valid until the next insert.
  const SealedBlock* find(Address address);
  // Unlike find, this does not count as a use.
  bool holds(Address address);
  // Starts fetching the table's memory for blocks that will soon be looked up or inserted. A busy
  // cache is far larger than the processor's, and waits that overlap cost little more than one.
  void anticipate(Address first, uint32_t count);
  // Keeps `block.data` itself, which should be a buffer of its own.
  void insert(Address address, SealedBlock block);

  size_t blocks() const { return probation_.size() + main_.size(); }

 private:
  struct Key {
    SegmentId segment;
    uint32_t slot;

    bool operator==(const Key&) const = default;
  };
  // The same in every process, since it decides what is evicted.
  struct Hash {
    size_t operator()(const Key& key) const;
  };
  struct Entry {
    SealedBlock block;
    uint8_t uses = 0;
  };
  using Shard = absl::flat_hash_map<Key, Entry, Hash>;

  Shard& shard(const Key& key);
  void evict_one();
  uint32_t& ghost(const Key& key);

  size_t capacity_;
  // Many small tables, so that growing one does not hold up the thread.
  std::array<Shard, 64> shards_;
  std::deque<Key> probation_;
  std::deque<Key> main_;
  std::vector<uint32_t> ghosts_;  // fingerprints of blocks that left probation unused
};

}  // namespace millpond::pool
