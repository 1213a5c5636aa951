#include "storage/cleaner/policy.h"

#include <gmock/gmock.h>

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
