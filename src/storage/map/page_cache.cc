#include "storage/map/page_cache.h"

namespace millpond::map {
namespace {

// The hash table's entry, a reference count, and the allocator's headers.
constexpr uint64_t kSlotOverheadBytes = 96;
// About a tenth of a millisecond.
constexpr size_t kRowsBetweenRests = 2048;

}  // namespace

// Announces that an item is being made. If its maker is cancelled, those who wait get null.
class PageCache::Flight {
 public:
  Flight(PageCache& cache, const Key& key)
      : cache_(cache), key_(key), promise_(cache.flights_[key]) {}
  Flight(const Flight&) = delete;
  ~Flight() {
    cache_.flights_.erase(key_);
    promise_.set(nullptr);
  }

  const Promise<Item>& promise() const { return promise_; }

 private:
  PageCache& cache_;
  Key key_;
  Promise<Item> promise_;
};

uint64_t PageCache::charge(const Slot& slot) {
  return sizeof slot + kSlotOverheadBytes + slot.item->memory_bytes();
}

const PageCache::Item* PageCache::find(const Key& key) {
  const auto found = slots_.find(key);
  if (found == slots_.end()) return nullptr;
  found->second.used = true;
  return &found->second.item;
}

Task<PageCache::Item> PageCache::obtain(Key key, Task<Item> make) {
  while (true) {
    if (const Item* item = find(key)) co_return *item;
    const auto flight = flights_.find(key);
    if (flight == flights_.end()) break;
    if (Item item = co_await flight->second.get()) co_return item;
  }
  const Flight flight(*this, key);
  const Result<Item> made = co_await attempt(std::move(make));
  if (made) {
    insert(key, *made);
    flight.promise().set(*made);
  } else {
    flight.promise().fail(made.error());
  }
  co_return unwrap(made);
}

void PageCache::insert(const Key& key, Item item) {
  const auto [entry, added] = slots_.try_emplace(key);
  if (!added) return;
  Slot& slot = entry->second;
  slot.key = key;
  slot.item = std::move(item);
  clock_.push_back(slot);
  used_bytes_ += charge(slot);
  evict_excess();
}

void PageCache::set_capacity(uint64_t bytes) {
  capacity_bytes_ = bytes;
  evict_excess();
}

void PageCache::evict_excess() {
  while (used_bytes_ > capacity_bytes_) {
    auto& candidate = static_cast<Slot&>(clock_.front());
    if (std::exchange(candidate.used, false)) {
      clock_.push_back(candidate);
    } else {
      forget(candidate.key);
    }
  }
}

void PageCache::forget(const Key& key) {
  const auto found = slots_.find(key);
  if (found == slots_.end()) return;
  used_bytes_ -= charge(found->second);
  slots_.erase(found);
}

Task<Bytes> PageCache::read_page(pool::Address address) {
  const Rope blocks = co_await source_.read(address, 1, pool::kPageTag + address.slot, purpose_);
  bytes_read_ += kBlockBytes;
  co_return blocks.front();
}

bool PageCache::tired(size_t rows) {
  rows_since_rest_ += rows;
  if (rows_since_rest_ < kRowsBetweenRests) return false;
  rows_since_rest_ = 0;
  return true;
}

}  // namespace millpond::map
