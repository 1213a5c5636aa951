// How much to clean, and which segments. Pure arithmetic on estimates, none of which can make a
// live block look dead: docs/cleaning.md has the reasons, journal/cleaning-policy.md the numbers.
#pragma once

#include <functional>
#include <vector>

#include "storage/pool/client.h"

namespace millpond::cleaner {

// Segments with fewer live blocks are merged, once a layer has enough of them.
inline constexpr uint32_t kSmallBlocks = 128;
inline constexpr ptrdiff_t kMergeCountWhenBusy = 256;

// The blocks that a segment takes on a node, with its checksums.
inline uint64_t footprint(uint32_t blocks) { return blocks + (blocks > 1 ? 1 : 0); }

struct Candidate {
  pool::StoredSegment segment;
  uint32_t live = 0;  // or fewer
  Duration age{};
  bool survivors = false;  // the cleaner wrote it

  uint64_t gain() const { return footprint(segment.blocks) - live; }
  double use() const {
    return static_cast<double>(live) / static_cast<double>(footprint(segment.blocks));
  }
};

// The pool as a whole, in blocks of one copy.
struct Space {
  uint64_t live = 0;
  uint64_t garbage = 0;
  uint64_t room = 0;    // before guests are refused
  uint64_t inflow = 0;  // that guests will write before cleaning begun now has freed anything
  bool idle = false;
  bool overdrawn = false;  // zeroings are on the last of their reserve
};

struct Goal {
  uint64_t blocks = 0;  // to free
  double most_use = 0;  // no fuller segment is worth moving
  double urgency = 0;   // from 0, at leisure, to 1, when guests are about to be refused
  bool idle = false;
};

Goal set_goal(const Space& space);

// Higher is better to clean.
using Ranking = std::function<double(const Candidate&)>;
double benefit_for_cost(const Candidate& candidate);

// One layer's candidates, or its victims.
struct Holding {
  LayerId layer = 0;
  std::vector<Candidate> segments;
};

// The victims that meet the goal, and small segments that are due to be merged. The best layers
// come first, and within one the oldest segments.
std::vector<Holding> choose_victims(std::vector<Holding> holdings, const Goal& goal,
                                    const Ranking& ranking = benefit_for_cost);

}  // namespace millpond::cleaner
