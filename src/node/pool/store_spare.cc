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
// What a quiet log may take before its pool has looked again.
constexpr uint64_t kLeastLead = 64 * kMiB;

// More than the cleaner's reserve and the zeroings' would be, in a pool that had no other room.
uint64_t spare_for(uint64_t used) {
  return std::max({used / 16, std::min(used / 4, 128 * kMiB), std::min(used, 8 * kMiB)});
}

}  // namespace

// A busy log may take as much again before hosts hear of a full file system. Small records need
// more room in the pool than in the log.
void Store::allocate_for_log(uint64_t debt_bytes, uint64_t log_bytes) {
  blocks_for_log_ =
      std::max(std::min(kLeastLead + 2 * debt_bytes, log_bytes), debt_bytes / 2 * 3) / kBlockBytes;
}

Task<> Store::keep_spare_space() {
  for (; failure_.empty(); co_await env_.sleep(kSpareLookEvery)) {
    // Segments that are still in the log count as used, and have yet to take their space.
    const uint64_t wanted =
        spare_for(used_bytes()) / kBlockBytes + reserved_blocks_ + blocks_for_log_;
    while (space_.held.blocks() > wanted + wanted / 2) {
      space_.warm.add(space_.held.take(space_.held.blocks() - wanted));
      space_freed_.notify_all();
    }
    if (space_.held.blocks() < wanted) co_await attempt(hold_more(wanted - space_.held.blocks()));
  }
}

Task<> Store::hold_more(uint64_t blocks) {
  const std::optional<File::Footprint> footprint = co_await file_->footprint();
  if (!footprint || footprint->spare_bytes <= kLeftToOthers || is_confined()) co_return;
  const uint64_t most = std::min((footprint->spare_bytes - kLeftToOthers) / 2, kMostHeldAtOnce);
  const Runs runs = space_.allocate(
      std::min({blocks, most / kBlockBytes, space_.warm.blocks() + space_.cold.blocks()}));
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
