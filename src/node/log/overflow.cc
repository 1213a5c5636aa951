#include "node/log/overflow.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// A start reads one block of each batch.
constexpr size_t kMostOverflowRecords = (kBlockBytes - sizeof(Header)) / sizeof(Listing);
// With one more record, a batch still ends too far from the next to be read with it.
constexpr uint64_t kOverflowBatchBytes = kOverflowStride / 2;
constexpr size_t kMostOverflowBatches = kOverflowAt / kOverflowStride / 2;
constexpr uint64_t kMostOverflowQueued = 64 * kMiB;

}  // namespace

// A drive may give wrong bytes once. Nothing of a batch can be used without its table.
Task<std::vector<Listing>> Overflow::read_table(uint64_t batch) {
  for (int tries = 0; tries < 2; ++tries) {
    Result<Bytes> block = co_await attempt(pool_.read(batch, 0, kBlockBytes));
    if (!block) break;
    const Window window(layout_, 0, std::move(*block));
    const std::optional<Header> header = window.batch_header(0);
    if (auto listings = header ? window.batch_table(*header) : std::nullopt)
      co_return std::move(*listings);
  }
  spdlog::error("records that overflowed to the pool are lost: they depend on their other copy");
  co_return {};
}

Task<> Overflow::load() {
  for (const uint64_t batch : pool_.batches) add(batch, co_await read_table(batch));
}

void Overflow::add(uint64_t batch, std::vector<Listing> listings) {
  do {
    last_position_ = kOverflowAt + (last_position_ + kOverflowStride) % kOverflowAt;
  } while (!batches_.try_emplace(last_position_, batch).second);
  for (Listing& listing : listings) {
    const Entry* held = index_.find(listing.disk, listing.epoch, listing.entry.seq);
    if (held != nullptr && !held->lost) continue;
    listing.entry.overflowed = 1;
    listing.entry.sector += (last_position_ - kOverflowAt) / kSectorBytes;
    index_.add(listing);
  }
}

// The pool would not know that it has plain bytes to wipe.
bool Overflow::take(const Append& append) {
  const Entry& entry = append.listing.entry;
  if (!pool_.put || !append.from || entry.mark != entry.seq || entry.is_plain() ||
      queued_bytes_ > kMostOverflowQueued || batches_.size() > kMostOverflowBatches) {
    return false;
  }
  queued_bytes_ += append.listing.stored_bytes();
  queue_.push_back(append);
  arrived_.notify_all();
  return true;
}

Task<> Overflow::write(std::span<const Append> appends) {
  std::vector<Listing> listings;
  std::vector<Bytes> data;
  uint64_t data_bytes = 0;
  uint64_t owed_bytes = space_.live_pool_bytes();
  for (const Append& append : appends) {
    listings.push_back(append.listing);
    data.push_back(append.data);
    data_bytes += append.listing.entry.data_bytes();
    owed_bytes += append.listing.pool_bytes();
  }
  Window window(layout_, 0, Bytes::allocate_aligned(framed_bytes(listings.size(), data_bytes)));
  window.put_batch({}, listings, data);
  const uint64_t batch = co_await pool_.put(window.bytes(), owed_bytes);
  probe("log.overflowed");
  add(batch, std::move(listings));
}

Task<> Overflow::write_batches(Writer::Report report) {
  while (true) {
    while (queue_.empty()) co_await arrived_.wait();
    std::vector<Append> appends;
    uint64_t bytes = 0;
    while (!queue_.empty() && appends.size() < kMostOverflowRecords &&
           bytes < kOverflowBatchBytes) {
      bytes += appends.emplace_back(std::move(queue_.front())).listing.stored_bytes();
      queue_.pop_front();
    }
    queued_bytes_ -= bytes;
    const Result<> written = co_await attempt(write(appends));
    report(appends, written ? log::Verdict::kDurable : log::Verdict::kFull);
    space_.changed().notify_all();
  }
}

Task<Bytes> Overflow::read(uint64_t position, uint64_t size) {
  const auto found = batches_.find(round_down(position, kOverflowStride));
  if (found == batches_.end()) throw Error(Code::kNotFound, "the records have been released");
  co_return co_await pool_.read(found->second, position - found->first, size);
}

// What a failure leaves comes back at the next start, and is released again.
Task<> Overflow::erase_released() {
  while (true) {
    while (batches_.size() == space_.overflow_batches()) co_await space_.changed().wait();
    std::erase_if(batches_, [this](const auto& each) {
      if (space_.needs_overflow_at(each.first)) return false;
      pool_.erase(each.second);
      return true;
    });
  }
}

}  // namespace millpond::logstore
