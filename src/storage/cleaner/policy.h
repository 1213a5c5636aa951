// How much to clean, and which segments. Pure arithmetic on estimates, none of which can make a
// live block look dead: docs/dev/cleaning.md has the reasons, journal/cleaning-policy.md the
// numbers.
#pragma once

#include <functional>
#include <vector>

#include "storage/pool/client.h"

namespace millpond::cleaner {

// Segments with fewer live blocks are merged, once a layer has enough of them.
inline constexpr uint32_t kSmallBlocks = 128;
inline constexpr ptrdiff_t kMergeCountWhenBusy = 256;
// An owner does not destage while it carries out an order.
inline constexpr uint64_t kMaxOrderBlocks = 16 * kMiB / kBlockBytes;

// The blocks that a segment takes on a node, with its checksums.
inline uint64_t footprint(const pool::StoredSegment& segment) {
  return segment.packed_size != 0 ? segment.packed_size
                                  : segment.blocks + (segment.blocks > 1 ? 1 : 0);
}
// About how many of those belong to `slots` of its slots. It is exact for all of them,
// and for plain ones.
inline uint64_t size_of(const pool::StoredSegment& segment, uint64_t slots) {
  return segment.packed_size != 0 ? ceil_div(slots * segment.packed_size, segment.blocks) : slots;
}

// Some slots, and their size.
struct Sample {
  uint64_t slots = 0;
  uint64_t size = 0;

  // About the size of `count` of them.
  uint64_t size_of(uint64_t count) const {
    return count >= slots ? size : static_cast<uint64_t>(__uint128_t{count} * size / slots);
  }
};

struct Candidate {
  pool::StoredSegment segment;
  uint32_t live = 0;  // slots, or fewer
  Duration age{};
  bool survivors = false;  // the cleaner wrote it
  uint32_t weight = 0;     // the size of the live slots, if a node has told it
  bool on_budget = false;  // it is a victim only because the budget allows

  // The room that they are likely to take, and about the most that they can.
  uint64_t live_size() const { return weight == 0 ? size_of(segment, live) : most_size(); }
  uint64_t most_size() const {
    return std::min(weight == 0 ? std::max<uint64_t>(live, size_of(segment, live)) : weight,
                    footprint(segment));
  }
  uint64_t gain() const { return footprint(segment) - live_size(); }
  double use() const {
    return static_cast<double>(live_size()) / static_cast<double>(footprint(segment));
  }
};

// The pool as a whole, in blocks of the devices, for one copy.
struct Space {
  uint64_t live = 0;
  uint64_t garbage = 0;
  uint64_t room = 0;    // before guests are refused
  uint64_t inflow = 0;  // that guests will write before cleaning begun now has freed anything
  uint64_t budget = 0;  // see Budget
  bool idle = false;
  bool overdrawn = false;  // zeroings are on the last of their reserve

  bool paces_guests() const { return room < std::min(inflow, (live + room + garbage) / 8); }
};

struct Goal {
  uint64_t blocks = 0;  // to free
  double most_use = 0;  // no fuller segment is worth moving
  double urgency = 0;   // from 0, at leisure, to 1, when guests are about to be refused
  bool idle = false;
  // For tidying an idle pool: the most blocks to copy out of segments that are not mostly garbage.
  std::optional<uint64_t> budget = std::nullopt;

  // Whether an idle pool is too full to leave garbage for want of a budget.
  bool is_thorough() const { return budget == UINT64_MAX; }
};

// The blocks that may be copied for room that nobody needs yet: a small part of what guests write.
class Budget {
 public:
  uint64_t left() const { return eighths_ / 8; }
  void earn(uint64_t written, uint64_t live);
  void spend(uint64_t copied) { eighths_ -= std::min(eighths_, 8 * copied); }

 private:
  static constexpr uint64_t kAtFirst = 64 * kMiB / kBlockBytes;

  uint64_t eighths_ = 8 * kAtFirst;
};

// The most blocks a second that guests may write to a pool that counts as idle.
double idle_rate(uint64_t live, uint64_t drives);

Goal set_goal(const Space& space);
// One manager's part of that goal, if its own layers have this much live data and garbage.
Goal set_own_goal(const Space& space, uint64_t live, uint64_t garbage);

// Higher is better to clean.
using Ranking = std::function<double(const Candidate&)>;
double benefit_for_cost(const Candidate& candidate);

// One layer's candidates, or its victims.
struct Holding {
  LayerId layer = 0;
  std::vector<Candidate> segments;
  // See pb::Cleaning.
  bool converts = false;
  bool recompresses = false;
};

// The victims that meet the goal, and small segments that are due to be merged. The best layers
// come first, and within one the oldest segments.
std::vector<Holding> choose_victims(std::vector<Holding> holdings, const Goal& goal,
                                    const Ranking& ranking = benefit_for_cost);

}  // namespace millpond::cleaner
