#include "node/shard/locations.h"

#include "node/pool/table.h"
#include "runtime/base/mix.h"

namespace millpond::shard {
namespace {

constexpr uint64_t kEntryBytes = 256;

uint64_t table_bytes(const Locations::Pointer& location) {
  if (!location || location->form == poolstore::Form::kInterleaved) return 0;
  return poolstore::table_blocks(location->form, location->blocks) * kBlockBytes;
}

}  // namespace

size_t Locations::Hash::operator()(const Key& key) const {
  return mix(key.drive, pool::hash_of(key.name.address(0)));
}

Locations::Pointer Locations::find(const Key& key) {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return nullptr;
  found->second.used = true;
  return found->second.location;
}

Locations::Pointer Locations::learn(const Key& key, Pointer location) {
  const auto [found, is_new] = entries_.try_emplace(key);
  Pointer& known = found->second.location;
  // The one that is here may have its table already.
  if (known && location && known->serial == location->serial) return known;
  if (is_new) queue_.push_back(key);
  bytes_ += (is_new ? kEntryBytes : 0) + table_bytes(location) - table_bytes(known);
  known = location;
  while (bytes_ > capacity_bytes_) evict_one();
  return location;
}

void Locations::evict_one() {
  const auto oldest = entries_.find(queue_.front());
  queue_.pop_front();
  if (std::exchange(oldest->second.used, false)) {
    queue_.push_back(oldest->first);
    return;
  }
  bytes_ -= kEntryBytes + table_bytes(oldest->second.location);
  entries_.erase(oldest);
}

}  // namespace millpond::shard
