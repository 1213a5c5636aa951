#include "node/log/compactor.h"

#include <algorithm>

#include "node/log/reader.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// Copying starts at one fill and goes on to a lower one, so that the copies land together and are
// not soon copied again. When the log is nearly full, dearer copies are worth making.
constexpr double kCheapCopiesFrom = 0.65;
constexpr double kCheapCopiesDownTo = 0.45;
constexpr double kDearCopiesFrom = 0.9;

constexpr uint64_t kStepBytes = 2 * kMiB;
constexpr Duration kRound = 100ms;
constexpr Duration kRetryAfter = 5s;

}  // namespace

// The live bytes above which a chunk is left alone.
uint64_t Compactor::most_worth_copying() const {
  const uint64_t chunk_bytes = device_.layout().chunk_bytes;
  if (space_.fill() < kDearCopiesFrom) return chunk_bytes / 8;
  // The copies must take less room than they free, though a long record may end a chunk early.
  return std::max(chunk_bytes * 2 / 5 + log::kMaxDataBytes, chunk_bytes * 3 / 4) -
         log::kMaxDataBytes;
}

Task<std::vector<Listing>> Compactor::live_in(ChunkId chunk) {
  const Generation generation = space_.chunk(chunk).generation;
  std::optional<std::vector<Listing>> listings = co_await device_.read_summary(chunk, generation);
  if (space_.chunk(chunk).generation != generation) co_return std::vector<Listing>();
  if (!listings) {
    listings = index_.between(device_.layout().start_of(chunk), device_.layout().end_of(chunk));
  }
  std::erase_if(*listings, [this](const Listing& listing) { return !index_.holds(listing); });
  co_return std::move(*listings);
}

Task<> Compactor::copy_forward(std::vector<Listing> listings) {
  for (auto next = listings.begin(); next != listings.end();) {
    std::vector<Listing> step;
    for (uint64_t bytes = 0; next != listings.end() && bytes < kStepBytes; ++next) {
      if (!index_.holds(*next)) continue;
      step.push_back(*next);
      bytes += next->stored_bytes();
    }
    // A lost record is copied too, with no data, so that it never comes to look absent.
    Found found = co_await read_records(env_, device_, index_, std::move(step));
    for (Stored& record : found.records) {
      probe("log.copied_forward");
      record.listing.entry.copied = 1;
      writer_.submit({record.listing, std::move(record.data), Claim::kCopy, nullptr});
    }
    co_await writer_.drain();
  }
}

Task<> Compactor::evacuate_unless_plain(ChunkId chunk) {
  std::vector<Listing> live = co_await live_in(chunk);
  if (!any_plain(live)) co_await copy_forward(std::move(live));
}

Task<> Compactor::run() {
  absl::btree_set<Generation> failed;
  Time retry_at;
  bool copying = false;
  while (true) {
    if (env_.now() >= retry_at) failed.clear();
    copying = space_.fill() >= (copying ? kCheapCopiesDownTo : kCheapCopiesFrom);
    if (!copying || !writer_.failure().empty()) {
      co_await space_.changed().wait();
      continue;
    }
    const std::optional<ChunkId> victim = space_.emptiest(failed);
    if (!victim || space_.chunk(*victim).live_bytes > most_worth_copying()) {
      copying = false;
      // A release can make a chunk worth copying without freeing any.
      co_await space_.changed().wait_until(env_.now() + kRound);
      continue;
    }
    const Generation generation = space_.chunk(*victim).generation;
    co_await copy_forward(co_await live_in(*victim));
    if (space_.chunk(*victim).generation == generation && space_.chunk(*victim).live_bytes > 0) {
      probe("log.copy_failed");
      if (failed.empty()) retry_at = env_.now() + kRetryAfter;
      failed.insert(generation);
    }
  }
}

}  // namespace millpond::logstore
