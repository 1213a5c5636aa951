// One thread's bounded memory for pages and views. It outlives every map and chain that uses it.
//
// What it holds never changes and is never named twice, so nothing in it can be out of date.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <memory>
#include <tuple>

#include "protocol/pool/blocks.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::map {

class Cached {
 public:
  virtual ~Cached() = default;
  virtual size_t memory_bytes() const = 0;
};

class PageCache {
 public:
  PageCache(Env& env, pool::BlockSource& source, uint64_t capacity_bytes,
            pool::Purpose purpose = pool::Purpose::kPage)
      : env_(env), source_(source), capacity_bytes_(capacity_bytes), purpose_(purpose) {}

  void set_capacity(uint64_t bytes);
  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t bytes_read() const { return bytes_read_; }  // from the pool, since the start

  // The rest is for src/storage/map.

  using Item = std::shared_ptr<const Cached>;
  using Key = std::tuple<uint64_t, uint64_t, uint64_t>;

  static Key page_key(pool::Address address) {
    const pool::SegmentId& segment = address.segment;
    return {segment.layer, uint64_t{segment.term} << 32 | segment.counter, address.slot};
  }
  static Key view_key(uint64_t view, uint64_t window) { return {0, view, window}; }
  uint64_t new_view_id() { return ++views_; }

  Env& env() const { return env_; }

  // Null on a miss. The pointer lasts until the caller suspends or changes the cache.
  const Item* find(const Key& key);
  // On a miss, runs `make` and keeps its result, unless another caller is doing so already.
  Task<Item> obtain(Key key, Task<Item> make);
  void insert(const Key& key, Item item);
  void forget(const Key& key);

  Task<Bytes> read_page(pool::Address address);

  // Accounts for work on `rows` rows. Once enough has added up, long work must let the loop poll,
  // with `if (pages.tired(rows)) co_await pages.rest()`.
  bool tired(size_t rows);
  Waiter rest() { return env_.sleep(0ns); }

 private:
  struct Slot : Link {
    Key key;
    Item item;
    bool used = false;  // since the hand last passed it
  };
  class Flight;

  static uint64_t charge(const Slot& slot);
  void evict_excess();

  Env& env_;
  pool::BlockSource& source_;
  uint64_t capacity_bytes_;
  pool::Purpose purpose_;
  uint64_t used_bytes_ = 0;
  uint64_t bytes_read_ = 0;
  uint64_t views_ = 0;
  size_t rows_since_rest_ = 0;
  Link clock_;  // every slot, the next candidate for eviction first
  absl::node_hash_map<Key, Slot> slots_;
  absl::flat_hash_map<Key, Promise<Item>> flights_;
};

}  // namespace millpond::map
