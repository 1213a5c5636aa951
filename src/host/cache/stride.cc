#include "host/cache/stride.h"

#include <algorithm>

namespace millpond::cache {
namespace {

// A fetch is late once it takes this much over twice what a short read does.
constexpr Duration kLateBy = 3ms;
// What it has learnt of the links' room is worth half after each such time without a fetch.
constexpr Duration kHalfLife = 500ms;
// The quickest fetch stands for the network's own delay. That may rise by 1 ms in 10 s.
constexpr int64_t kQuickestCreepsBy = 10'000;
constexpr Duration kLongestYield = 200ms;

}  // namespace

uint64_t Stride::blocks(Time now) const {
  if (now > noted_at_ + 8 * kHalfLife) return kLeast;
  return std::max(blocks_ >> ((now - noted_at_) / kHalfLife), kLeast);
}

Duration Stride::note_fetch(Time now, uint64_t fetched, Duration took, Duration usual) {
  blocks_ = blocks(now - took);
  if (noted_at_ != Time::min()) quickest_ += (now - noted_at_) / kQuickestCreepsBy;
  noted_at_ = now;
  quickest_ = std::min(quickest_, took);
  const Duration allowed = 2 * std::max(quickest_, usual) + kLateBy;
  if (took <= allowed) {
    if (2 * fetched > blocks_) blocks_ = std::min(blocks_ * 3 / 2, kMost);
    return 0ns;
  }
  blocks_ = std::max(blocks_ / 2, kLeast);
  return std::min(2 * took * (took / allowed), kLongestYield);
}

}  // namespace millpond::cache
