#include "storage/pool/block_cache.h"

namespace millpond::pool {

namespace {

// The buffer's header, the table at its emptiest, the queue and the ghost.
constexpr uint64_t kOverheadBytes = 256;
constexpr uint8_t kMaxUses = 3;
constexpr size_t kProbationShare = 10;

}  // namespace

size_t BlockCache::Hash::operator()(const Key& key) const {
  return hash_of({.segment = key.segment, .slot = key.slot});
}

BlockCache::BlockCache(uint64_t capacity_bytes)
    : capacity_(capacity_bytes / (kBlockBytes + kOverheadBytes)) {}

BlockCache::Shard& BlockCache::shard(const Key& key) {
  return shards_[(Hash()(key) >> 58) % shards_.size()];
}

uint32_t& BlockCache::ghost(const Key& key) {
  return ghosts_[(Hash()(key) >> 32) % ghosts_.size()];
}

const SealedBlock* BlockCache::find(Address address) {
  const Key key{address.segment, address.slot};
  Shard& entries = shard(key);
  const auto found = entries.find(key);
  if (found == entries.end()) return nullptr;
  if (found->second.uses < kMaxUses) ++found->second.uses;
  return &found->second.block;
}

bool BlockCache::holds(Address address) {
  const Key key{address.segment, address.slot};
  return shard(key).contains(key);
}

void BlockCache::anticipate(Address first, uint32_t count) {
  for (Key key{first.segment, first.slot}; key.slot < first.slot + count; ++key.slot)
    shard(key).prefetch(key);
}

void BlockCache::insert(Address address, SealedBlock block) {
  const Key key{address.segment, address.slot};
  if (capacity_ == 0 || !shard(key).try_emplace(key, Entry{.block = std::move(block)}).second)
    return;
  const bool returning = !ghosts_.empty() && ghost(key) == static_cast<uint32_t>(Hash()(key));
  while (blocks() >= capacity_) evict_one();
  (returning ? main_ : probation_).push_back(key);
}

// Looks at one block, which either leaves or gets another turn.
void BlockCache::evict_one() {
  const bool on_probation = probation_.size() > capacity_ / kProbationShare || main_.empty();
  std::deque<Key>& queue = on_probation ? probation_ : main_;
  const Key key = queue.front();
  queue.pop_front();
  Shard& entries = shard(key);
  const auto found = entries.find(key);
  if (found->second.uses > 0) {
    --found->second.uses;
    main_.push_back(key);
    return;
  }
  entries.erase(found);
  if (on_probation) {
    ghosts_.resize(capacity_);
    ghost(key) = static_cast<uint32_t>(Hash()(key));
  }
}

}  // namespace millpond::pool
