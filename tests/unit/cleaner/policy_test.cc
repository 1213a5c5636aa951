#include "storage/cleaner/policy.h"

#include <gmock/gmock.h>

#include "storage/cleaner/account.h"

namespace millpond::cleaner {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Candidate segment(uint32_t counter, uint32_t live, Duration age, uint32_t blocks = 1000) {
  return {{.id = {.counter = counter}, .blocks = blocks}, live, age};
}

std::vector<uint32_t> victims_of(std::vector<Candidate> segments, const Goal& goal) {
  std::vector<uint32_t> counters;
  for (const Holding& holding : choose_victims({{1, std::move(segments)}}, goal)) {
    for (const Candidate& victim : holding.segments) counters.push_back(victim.segment.id.counter);
  }
  return counters;
}

// A large pool's reserve for zeroings is under 2% of it.
TEST(Policy, TakesTheLastHundredthOfGarbageOnlyOnceZeroingsAreOnTheirLastReserve) {
  const auto victims = [](bool overdrawn) {
    const Space space{.live = 99'000, .garbage = 1000, .room = 0, .overdrawn = overdrawn};
    return victims_of({segment(1, 990, 1h)}, set_goal(space));
  };
  EXPECT_THAT(victims(false), IsEmpty());
  EXPECT_THAT(victims(true), ElementsAre(1));
}

TEST(Policy, WorksHarderAsThePoolFills) {
  const auto goal = [](uint64_t garbage) {
    return set_goal({.live = 8000, .garbage = garbage, .room = 2000 - garbage});
  };
  EXPECT_EQ(goal(1870).blocks, 0U);
  EXPECT_GT(goal(1880).blocks, 0U);
  EXPECT_GT(goal(1900).urgency, goal(1880).urgency);
  EXPECT_EQ(goal(2000).urgency, 1);
  EXPECT_GT(goal(2000).most_use, goal(1880).most_use);
}

TEST(Policy, HurriesWhileGuestsArePacedHoweverLittleItLacks) {
  EXPECT_GT(set_goal({.live = 8000, .garbage = 1700, .room = 300, .inflow = 310}).urgency, 0.5);
}

TEST(Policy, ARoomyPoolKeepsGarbageToHalfOfItsLiveData) {
  EXPECT_EQ(set_goal({.live = 1000, .garbage = 500, .room = 100'000}).blocks, 0U);
  EXPECT_EQ(set_goal({.live = 1000, .garbage = 700, .room = 100'000}).blocks, 200U);
}

TEST(Policy, TakesOldAndEmptySegmentsFirstAndStopsAtTheGoal) {
  const std::vector segments{segment(1, 500, 1s), segment(2, 700, 100s), segment(3, 200, 100s),
                             segment(4, 990, 100h)};
  EXPECT_THAT(victims_of(segments, {.blocks = 0, .most_use = 0.9}), IsEmpty());
  EXPECT_THAT(victims_of(segments, {.blocks = 100, .most_use = 0.9}), ElementsAre(3));
  EXPECT_THAT(victims_of(segments, {.blocks = 900, .most_use = 0.9}),
              testing::UnorderedElementsAre(2, 3));
  EXPECT_EQ(victims_of(segments, {.blocks = 9000, .most_use = 0.9}).size(), 3U);
}

TEST(Policy, LeavesAGainThatTheMoveWouldUseUp) {
  const Goal idle = set_goal({.live = 1000, .room = 1000, .idle = true});
  EXPECT_THAT(victims_of({segment(1, 1, 1h, 3)}, idle), IsEmpty());
}

TEST(Policy, WithRoomToSpareOnlyTheBudgetPaysForSegmentsThatAreMostlyLive) {
  const std::vector segments{segment(1, 850, 4h), segment(2, 600, 3h), segment(3, 300, 2h),
                             segment(4, 950, 1h)};
  const auto victims = [&](uint64_t budget, uint64_t garbage = 1300) {
    return victims_of(
        segments,
        set_goal(
            {.live = 2700, .garbage = garbage, .room = 100'000, .budget = budget, .idle = true}));
  };
  EXPECT_THAT(victims(0), ElementsAre(3));
  EXPECT_THAT(victims(1000), ElementsAre(2, 3));
  EXPECT_THAT(victims(100'000), ElementsAre(1, 2, 3));
  EXPECT_THAT(victims(0, 2300), ElementsAre(2, 3));
}

TEST(Policy, AnIdlePoolThatIsOverHalfFullNeedsNoBudget) {
  const std::vector segments{segment(1, 850, 4h), segment(2, 600, 3h), segment(3, 300, 2h),
                             segment(4, 950, 1h)};
  const auto victims = [&](uint64_t room) {
    return victims_of(segments,
                      set_goal({.live = 2700, .garbage = 1300, .room = room, .idle = true}));
  };
  EXPECT_THAT(victims(4100), ElementsAre(3));
  EXPECT_THAT(victims(3900), ElementsAre(1, 2, 3));
}

TEST(Policy, GarbageThatOnlyThisManagerHasWeighedNeedsNoBudget) {
  const Space space{.live = 10'000, .garbage = 1300, .room = 100'000, .idle = true};
  EXPECT_THAT(victims_of({segment(1, 600, 1h)}, set_own_goal(space, 2000, 1300)), ElementsAre(1));
}

TEST(Policy, TheBudgetIsAnEighthOfWhatGuestsWriteAndDoesNotPileUp) {
  Budget budget;
  budget.spend(budget.left() + 5);
  for (int i = 0; i < 800; ++i) budget.earn(1, 0);
  EXPECT_EQ(budget.left(), 100U);
  budget.earn(1'000'000'000, 128'000'000);
  EXPECT_EQ(budget.left(), 1'000'000U);
}

TEST(Policy, WhatAMergeBringsIsNotTakenForGuestsWrites) {
  const std::vector<pool::StoredSegment> segments{{.id = {.layer = 1}, .blocks = 1000},
                                                  {.id = {.layer = 2}, .blocks = 10}};
  EXPECT_EQ(Account().restock(2, segments, {}), 10U);
}

TEST(Policy, ALargePoolIsIdleOnlyWhileItsDrivesAre) {
  EXPECT_LT(idle_rate(200 * kTiB / kBlockBytes, 20) * kBlockBytes, 21 * kMiB);
}

TEST(Policy, MergesSmallSegmentsOnlyOnceIdleOrOld) {
  const auto small = [](Duration age) { return std::vector(300, segment(1, 50, age, 50)); };
  const Goal busy = set_goal({.live = 15'000, .room = 100'000});
  EXPECT_THAT(victims_of(small(1min), busy), IsEmpty());
  EXPECT_EQ(victims_of(small(1h), busy).size(), 300U);
  EXPECT_EQ(
      victims_of(small(1min), set_goal({.live = 15'000, .room = 100'000, .idle = true})).size(),
      300U);
}

}  // namespace
}  // namespace millpond::cleaner
