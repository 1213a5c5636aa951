#include "storage/cleaner/policy.h"

#include <algorithm>
#include <limits>

namespace millpond::cleaner {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// About what victims hold when garbage is kept to half of the live data, so taking them early costs
// no more than waiting would.
constexpr double kMostUseWithoutBudget = 0.4;
// An idle pool ends with at most 8/7 of its live blocks, if it is over half full or the budget
// lasts.
constexpr double kMostUseWhenIdle = 0.875;
constexpr double kMostUseWhenBusy = 0.9;
constexpr double kMostUseWhenFull = 0.97;
// The garbage that this leaves must be less than half the reserve for zeroings, which wait for it.
constexpr double kMostUseWhenOverdrawn = 0.993;
constexpr double kUrgencyWhenPaced = 0.75;
// A rewrite leaves a page or two of garbage itself: one that frees no more would never end.
constexpr uint64_t kLeastGain = 6;
// An order costs a commit and a page, so a chosen layer also gives up segments nearly as good.
constexpr double kNearlyAsGood = 0.64;

// Merging copies data once more, so a busy pool waits until it has stopped being overwritten.
constexpr Duration kMergeAgeWhenBusy = 10min;
constexpr ptrdiff_t kMergeCountWhenIdle = 8;

// So that a roomy pool does not look full.
uint64_t most_garbage_for(uint64_t live) { return live / 2; }

bool is_worth_moving(const Candidate& candidate, const Goal& goal) {
  return candidate.on_budget ||
         candidate.use() <= (goal.budget ? kMostUseWithoutBudget : goal.most_use);
}

// The least rank among the best candidates that together free `goal.blocks`.
double cutoff(const std::vector<Holding>& holdings, const Goal& goal, const Ranking& ranking) {
  std::vector<std::pair<double, uint64_t>> ranked;
  for (const Holding& holding : holdings) {
    for (const Candidate& candidate : holding.segments) {
      if (is_worth_moving(candidate, goal))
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

// Marks the candidates that need the budget and fit in it. The emptiest come first.
void share_budget(std::vector<Holding>& holdings, double most_use, uint64_t budget) {
  std::vector<Candidate*> costly;
  for (Holding& holding : holdings) {
    for (Candidate& each : holding.segments) {
      if (each.use() > kMostUseWithoutBudget && each.use() <= most_use) costly.push_back(&each);
    }
  }
  std::ranges::stable_sort(costly, {}, &Candidate::use);
  for (Candidate* each : costly) {
    if (each->live_size() > budget) break;
    budget -= each->live_size();
    each->on_budget = true;
  }
}

}  // namespace

// It holds a few days' earnings, so that a long busy time does not end in a flood of copying.
void Budget::earn(uint64_t written, uint64_t live) {
  eighths_ = std::min(eighths_ + written, 8 * std::max(kAtFirst, live / 128));
}

double idle_rate(uint64_t live, uint64_t drives) {
  constexpr uint64_t kLeast = 16;
  constexpr uint64_t kMostForEachDrive = kMiB / kBlockBytes;
  return static_cast<double>(kLeast + std::min(live / 100'000, drives * kMostForEachDrive));
}

Goal set_goal(const Space& space) {
  // Garbage that waits grows, and so gets cheaper to collect: it may take most of the spare space.
  const uint64_t spare = space.room + space.garbage;
  const uint64_t headroom = std::clamp(space.inflow, spare / 16, spare / 2);
  const uint64_t allowed = std::min(spare - headroom, most_garbage_for(space.live));

  Goal goal{.blocks = space.garbage - std::min(space.garbage, allowed),
            .most_use = kMostUseWhenBusy,
            .idle = space.idle};
  goal.urgency = static_cast<double>(goal.blocks) / static_cast<double>(spare - allowed + 1);
  // Guests are being paced, so a small shortfall says only that they have slowed down to match.
  if (goal.blocks > 0 && space.paces_guests()) {
    goal.urgency = std::max(goal.urgency, kUrgencyWhenPaced);
  }
  if (space.room < space.live / 100) {
    goal.blocks = std::max(goal.blocks, space.live / 100 - space.room);
    goal.most_use = space.overdrawn ? kMostUseWhenOverdrawn : kMostUseWhenFull;
    goal.urgency = 1;
  } else if (const bool is_roomy = space.room > space.live + space.garbage;
             space.idle && (goal.blocks == 0 || !is_roomy)) {
    goal.budget = is_roomy ? space.budget : UINT64_MAX;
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
  const uint64_t excess = garbage - std::min(garbage, most_garbage_for(live));
  if (excess > 0 && goal.budget && !goal.is_thorough()) {
    return {.blocks = excess, .most_use = kMostUseWhenBusy, .idle = true};
  }
  goal.blocks = std::max(part, excess);
  return goal;
}

// Blocks freed for each one copied, times age: in a young segment, waiting frees more for nothing.
double benefit_for_cost(const Candidate& candidate) {
  const double age = in_seconds(candidate.age + 1ms);
  return (1 - candidate.use()) / (candidate.use() + 0.01) * age;
}

std::vector<Holding> choose_victims(std::vector<Holding> holdings, const Goal& goal,
                                    const Ranking& ranking) {
  if (goal.budget) share_budget(holdings, goal.most_use, *goal.budget);
  const double least_rank = cutoff(holdings, goal, ranking);
  const auto rank = [&](const Candidate& candidate) {
    return is_worth_moving(candidate, goal) ? ranking(candidate) : -kInfinity;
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
