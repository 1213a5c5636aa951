// The free space that a pool in a sparse file keeps, so that it can still clean, take trims and
// store all that has been acknowledged if another file fills the file system.
#include "node/pool/store.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

constexpr Duration kSpareLookEvery = 1s;
constexpr uint64_t kMostHeldAtOnce = 256 * kMiB;
// A file system that is this near its end keeps the rest.
constexpr uint64_t kLeftToOthers = 16 * kMiB;
// Records that may never come leave it this much: a member of etcd may be there, and needs room to
// start.
constexpr uint64_t kLeftByLead = kGiB;
// What a quiet log may take before its pool has looked again.
constexpr uint64_t kLeastLead = 64 * kMiB;
constexpr uint64_t kLeastGivenUp = kMiB;
constexpr Duration kBetweenGifts = 250ms;  // a write that waits has tried again by then

// More than the cleaner's reserve and the zeroings' would be, in a pool that had no other room.
uint64_t spare_for(uint64_t used) {
  return std::max({used / 16, std::min(used / 4, 128 * kMiB), std::min(used, 8 * kMiB)});
}

}  // namespace

// A busy log may take as much again before hosts hear of a full file system. Small records need
// more room in the pool than in the log.
void Store::allocate_for_log(uint64_t debt_bytes, uint64_t log_bytes) {
  blocks_for_debt_ = debt_bytes / 2 * 3 / kBlockBytes;
  blocks_for_log_ =
      std::max(std::min(kLeastLead + 2 * debt_bytes, log_bytes) / kBlockBytes, blocks_for_debt_);
}

Task<> Store::keep_spare_space() {
  for (; failure_.empty(); co_await env_.sleep(kSpareLookEvery)) {
    // A file system that copies on write needs room even to delete, and has no use for the spare.
    for (uint64_t gift = kLeastGivenUp / kBlockBytes; file_->awaits_room();) {
      co_await give_up_spare(gift);
      gift = std::min(2 * gift, data_blocks());
      co_await env_.sleep(kBetweenGifts);
    }
    // Segments that are still in the log count as used, and have yet to take their space.
    const uint64_t own = spare_for(used_bytes()) / kBlockBytes + reserved_blocks_;
    const uint64_t wanted = own + blocks_for_log_;
    while (space_.held.blocks() > wanted + wanted / 2) {
      space_.warm.add(space_.held.take(space_.held.blocks() - wanted));
      space_freed_.notify_all();
    }
    co_await attempt(hold(own + blocks_for_debt_, kLeftToOthers));
    if (blocks_for_log_ > blocks_for_debt_) co_await attempt(hold(wanted, kLeftByLead));
  }
}

Task<> Store::give_up_spare(uint64_t blocks) {
  const Semaphore::Permit alone = co_await free_space_at_rest_.acquire();
  while (blocks > 0 && space_.held.blocks() + space_.warm.blocks() > 0) {
    probe("poolstore.spare_given_up");
    const Run run = (space_.held.blocks() > 0 ? space_.held : space_.warm).take(blocks);
    least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
    blocks -= discarding_blocks_ = run.count;
    co_await attempt(file_->discard(run.first * kBlockBytes, run.count * kBlockBytes));
    space_.cold.add(run);
    discarding_blocks_ = 0;
  }
}

Task<> Store::hold(uint64_t blocks, uint64_t left_to_others) {
  if (space_.held.blocks() >= blocks) co_return;
  const uint64_t lacking = blocks - space_.held.blocks();
  const std::optional<File::Footprint> footprint = co_await file_->footprint();
  if (!footprint || footprint->spare_bytes <= left_to_others || is_confined()) co_return;
  const uint64_t most = std::min((footprint->spare_bytes - left_to_others) / 2, kMostHeldAtOnce);
  const Runs runs = space_.allocate(
      std::min({lacking, most / kBlockBytes, space_.warm.blocks() + space_.cold.blocks()}));
  least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
  // They stay free meanwhile, since this changes no contents. Warm space can be holes too.
  for (const Run& run : runs) space_.held.add(run);
  for (const Run& run : runs) {
    if (co_await attempt(file_->allocate(run.first * kBlockBytes, run.count * kBlockBytes)))
      continue;
    probe("poolstore.spare_refused");
    if (!space_.held.contains(run)) continue;
    space_.held.remove(run);
    space_.cold.add(run);
  }
}

}  // namespace millpond::poolstore
