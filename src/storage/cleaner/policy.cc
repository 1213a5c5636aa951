#include "storage/cleaner/policy.h"

#include <algorithm>
#include <limits>

namespace millpond::cleaner {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// An idle pool ends with at most 8/7 of its live blocks.
constexpr double kMostUseWhenIdle = 0.875;
constexpr double kMostUseWhenBusy = 0.9;
constexpr double kMostUseWhenFull = 0.97;
// The garbage that this leaves must be less than half the reserve for zeroings, which wait for it.
constexpr double kMostUseWhenOverdrawn = 0.993;
// A rewrite leaves a page or two of garbage itself: one that frees no more would never end.
constexpr uint64_t kLeastGain = 6;
// An order costs a commit and a page, so a chosen layer also gives up segments nearly as good.
constexpr double kNearlyAsGood = 0.64;

// Merging copies data once more, so a busy pool waits until it has stopped being overwritten.
constexpr Duration kMergeAgeWhenBusy = 10min;
constexpr ptrdiff_t kMergeCountWhenIdle = 8;

// So that a roomy pool does not look full.
uint64_t most_garbage_for(uint64_t live) { return live / 2; }

// The least rank among the best candidates that together free `goal.blocks`.
double cutoff(const std::vector<Holding>& holdings, const Goal& goal, const Ranking& ranking) {
  std::vector<std::pair<double, uint64_t>> ranked;
  for (const Holding& holding : holdings) {
    for (const Candidate& candidate : holding.segments) {
      if (candidate.use() <= goal.most_use)
        ranked.emplace_back(ranking(candidate), candidate.gain());
    }
  }
  std::ranges::make_heap(ranked);
  double rank = kInfinity;
  for (uint64_t gain = 0; gain < goal.blocks && !ranked.empty(); ranked.pop_back()) {
    std::ranges::pop_heap(ranked);
    rank = ranked.back().first;
    gain += ranked.back().second;
  }
  return rank;
}

}  // namespace

Goal set_goal(const Space& space) {
  // Garbage that waits grows, and so gets cheaper to collect: it may take most of the spare space.
  const uint64_t spare = space.room + space.garbage;
  const uint64_t headroom = std::clamp(space.inflow, spare / 16, spare / 2);
  const uint64_t allowed = std::min(spare - headroom, most_garbage_for(space.live));

  Goal goal{.blocks = space.garbage - std::min(space.garbage, allowed),
            .most_use = kMostUseWhenBusy,
            .idle = space.idle};
  goal.urgency = static_cast<double>(goal.blocks) / static_cast<double>(spare - allowed + 1);
  if (space.room < space.live / 100) {
    goal.blocks = std::max(goal.blocks, space.live / 100 - space.room);
    goal.most_use = space.overdrawn ? kMostUseWhenOverdrawn : kMostUseWhenFull;
    goal.urgency = 1;
  } else if (space.idle) {
    goal.blocks = UINT64_MAX;
    goal.most_use = kMostUseWhenIdle;
  }
  return goal;
}

Goal set_own_goal(const Space& space, uint64_t live, uint64_t garbage) {
  Goal goal = set_goal(space);
  const auto part = static_cast<uint64_t>(__uint128_t{std::min(goal.blocks, 2 * space.garbage)} *
                                          (garbage + 1) / (space.garbage + 1));
  // It has weighed only its own layers, and may take the others' garbage for live data.
  goal.blocks = std::max(part, garbage - std::min(garbage, most_garbage_for(live)));
  return goal;
}

// Blocks freed for each one copied, times age: in a young segment, waiting frees more for nothing.
double benefit_for_cost(const Candidate& candidate) {
  const double age = in_seconds(candidate.age + 1ms);
  return (1 - candidate.use()) / (candidate.use() + 0.01) * age;
}

std::vector<Holding> choose_victims(std::vector<Holding> holdings, const Goal& goal,
                                    const Ranking& ranking) {
  const double least_rank = cutoff(holdings, goal, ranking);
  const auto rank = [&](const Candidate& candidate) {
    return candidate.use() <= goal.most_use ? ranking(candidate) : -kInfinity;
  };
  const auto is_small = [&](const Candidate& candidate) {
    return candidate.live < kSmallBlocks && (goal.idle || candidate.age >= kMergeAgeWhenBusy);
  };

  std::vector<std::pair<double, Holding>> chosen;
  for (Holding& holding : holdings) {
    double best = -kInfinity;
    for (const Candidate& candidate : holding.segments) best = std::max(best, rank(candidate));
    const bool merge = std::ranges::count_if(holding.segments, is_small) >=
                       (goal.idle ? kMergeCountWhenIdle : kMergeCountWhenBusy);
    std::erase_if(holding.segments, [&](const Candidate& candidate) {
      const bool good = best >= least_rank && rank(candidate) >= least_rank * kNearlyAsGood;
      return !good && !(merge && is_small(candidate));
    });
    uint64_t gain = 0;
    for (const Candidate& victim : holding.segments) gain += victim.gain();
    if (gain < kLeastGain && !merge) continue;
    std::ranges::sort(holding.segments, std::greater(), &Candidate::age);
    chosen.emplace_back(best, std::move(holding));
  }
  std::ranges::sort(chosen, std::greater(), [](const auto& entry) { return entry.first; });

  std::vector<Holding> victims;
  victims.reserve(chosen.size());
  for (auto& [best, holding] : chosen) victims.push_back(std::move(holding));
  return victims;
}

}  // namespace millpond::cleaner
