// What one shard remembers of where segments lie. It is bounded, and any of it may be out of date.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "node/pool/location.h"

namespace millpond::shard {

class Locations {
 public:
  using Pointer = std::shared_ptr<const poolstore::Location>;

  struct Key {
    uint64_t drive;  // a number for one run of one drive
    poolstore::Name name;

    bool operator==(const Key&) const = default;
  };

  // `capacity_bytes` includes the tables of seals that reads leave in a Location.
  explicit Locations(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Null if it is not known.
  Pointer find(const Key& key);
  // Takes the store's answer, which may be null, and returns the Location to use.
  Pointer learn(const Key& key, Pointer location);

 private:
  struct Hash {
    size_t operator()(const Key& key) const;
  };
  struct Entry {
    Pointer location;
    bool used = false;  // since it last came to the front
  };

  void evict_one();

  uint64_t capacity_bytes_;
  uint64_t bytes_ = 0;
  absl::flat_hash_map<Key, Entry, Hash> entries_;
  std::deque<Key> queue_;  // each key once
};

}  // namespace millpond::shard
