#include "host/cache/own_set.h"

#include <gmock/gmock.h>

namespace millpond::cache {
namespace {

using map::BlockRange;
using testing::ElementsAre;

Trail spaced_trail(uint64_t first, uint64_t ranges) {
  Trail trail;
  for (uint64_t i = 0; i < ranges; ++i) trail.add({first + 10 * i, 4});
  return trail;
}

TEST(OwnSet, FollowsTheGuestAndThenGivesWhatItSkipped) {
  const std::vector<uint32_t> own{4, 0, 2, 0, 4, 1};
  OwnSet set(spaced_trail(0, 6), own);
  set.note_read({31, 1});
  EXPECT_THAT(set.take(4), ElementsAre(BlockRange{40, 4}));
  EXPECT_EQ(set.lead(), 4);
  EXPECT_THAT(set.take(99), ElementsAre(BlockRange{50, 4}, BlockRange{0, 4}, BlockRange{20, 4}));
  EXPECT_EQ(set.lead(), std::nullopt);
}

TEST(OwnSet, WhatMemoryLosesIsFetchedAgainButNotForEver) {
  const std::vector<uint32_t> own(8, 4);
  OwnSet set(spaced_trail(0, 8), own);
  EXPECT_FALSE(set.note_miss({5, 1}));
  size_t ranges = 0;
  for (int i = 0; i < 10; ++i) {
    EXPECT_TRUE(set.note_miss({0, 4}));
    ranges += set.take(99).size();
  }
  EXPECT_EQ(ranges, 16);
}

TEST(OwnSet, AListForgetsWhatFiveBootsHaveNotReadAndIgnoresBriefOnes) {
  map::BootList list = next_boot_list(spaced_trail(1000, 20), {});
  for (int i = 0; i < 10; ++i) list = next_boot_list(spaced_trail(0, 1), list);
  for (int i = 0; i < 4; ++i) list = next_boot_list(spaced_trail(0, 20), list);
  ASSERT_EQ(list.size(), 40);
  EXPECT_EQ(list[20], (map::BootRange{{1000, 4}, 4}));
  EXPECT_EQ(next_boot_list(spaced_trail(0, 20), list).size(), 20);
}

}  // namespace
}  // namespace millpond::cache
