#include "node/log/overflow.h"

#include <spdlog/spdlog.h>

#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::logstore {
namespace {

// A start reads one block of each batch.
constexpr size_t kMostOverflowRecords = (kBlockBytes - sizeof(Header)) / sizeof(Listing);
// With one more record, a batch still ends too far from the next to be read with it.
constexpr uint64_t kOverflowBatchBytes = kOverflowStride / 2;
constexpr size_t kMostOverflowBatches = kOverflowAt / kOverflowStride / 2;
constexpr uint64_t kMostOverflowQueued = 64 * kMiB;
constexpr Duration kBetweenReadsOfUnread = 10s;

}  // namespace

// The table in the last block of that part of the batch. A drive may give wrong bytes once.
Task<std::optional<Overflow::Table>> Overflow::read_table(uint64_t batch, uint64_t offset,
                                                          uint64_t size) {
  for (int tries = 0; tries < 2; ++tries) {
    const Result<Bytes> part = co_await attempt(pool_.read(batch, offset, size));
    if (!part || part->size() < kBlockBytes) break;
    const Window window(layout_, 0, Bytes::copy(part->slice(part->size() - kBlockBytes)));
    const std::optional<Header> header = window.batch_header(0);
    if (auto listings = header ? window.batch_table(*header) : std::nullopt)
      co_return Table{std::move(*listings), window.bytes()};
  }
  co_return std::nullopt;
}

Task<bool> Overflow::try_load(uint64_t batch) {
  std::optional<Table> table = co_await read_table(batch, 0, kBlockBytes);
  if (!table) {
    table = co_await read_table(batch, kBlockBytes, kOverflowStride);
    if (!table) co_return false;
    probe("log.overflow_table_from_copy");
    first_blocks_[batch] = table->block;
  }
  add(batch, std::move(table->listings));
  co_return true;
}

Task<> Overflow::load() {
  for (const uint64_t batch : pool_.batches) {
    if (co_await try_load(batch)) continue;
    spdlog::error("records that overflowed to the pool cannot be read: they need their other copy");
    unread_.push_back(batch);
  }
}

Task<> Overflow::outlast_unread(Env& env, std::function<Task<bool>()> may_be_needed) {
  while (!unread_.empty()) {
    co_await env.sleep(kBetweenReadsOfUnread);
    for (const uint64_t batch : std::exchange(unread_, {})) {
      if (!co_await try_load(batch)) unread_.push_back(batch);
    }
    space_.changed().notify_all();
    const Result<bool> is_needed =
        co_await attempt(with_timeout(env, kBetweenReadsOfUnread, may_be_needed()));
    if (is_needed.value_or(true)) continue;
    for (const uint64_t batch : std::exchange(unread_, {})) pool_.erase(batch);
  }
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
  Bytes image = Bytes::allocate_aligned(window.bytes().size() + kBlockBytes);
  uint8_t* end = std::copy_n(window.bytes().data(), window.bytes().size(), image.mutable_data());
  std::copy_n(window.bytes().data(), kBlockBytes, end);
  const uint64_t batch = co_await pool_.put(std::move(image), owed_bytes);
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
  const auto [start, batch] = *found;
  if (position != start || !first_blocks_.contains(batch))
    co_return co_await pool_.read(batch, position - start, size);
  Rope parts{first_blocks_.at(batch)};
  if (size > kBlockBytes)
    parts.push_back(co_await pool_.read(batch, kBlockBytes, size - kBlockBytes));
  co_return flatten(parts);
}

// What a failure leaves comes back at the next start, and is released again.
Task<> Overflow::erase_released() {
  while (true) {
    while (batches_.size() == space_.overflow_batches()) co_await space_.changed().wait();
    std::erase_if(batches_, [this](const auto& each) {
      if (space_.needs_overflow_at(each.first)) return false;
      pool_.erase(each.second);
      first_blocks_.erase(each.second);
      return true;
    });
  }
}

}  // namespace millpond::logstore
