#include "host/cache/stride.h"

#include <gtest/gtest.h>

namespace millpond::cache {
namespace {

class Strides : public testing::Test {
 protected:
  // Gives the last pause.
  Duration fetch(int times, Duration delay, Duration each_block, Duration usual = 0ns) {
    Duration pause{};
    for (int i = 0; i < times; ++i) {
      const uint64_t blocks = stride.blocks(now);
      const Duration took = delay + each_block * static_cast<int64_t>(blocks);
      pause = stride.note_fetch(now += took, blocks, took, usual);
      now += pause;
    }
    return pause;
  }

  Stride stride;
  Time now{1h};
};

TEST_F(Strides, ReachTheMostHoweverFarTheNodesAre) {
  for (const Duration delay : {Duration(100us), Duration(10ms), Duration(100ms)}) {
    stride = {};
    EXPECT_EQ(fetch(14, delay, 4us), 0ns);
    EXPECT_EQ(stride.blocks(now), Stride::kMost);
  }
}

TEST_F(Strides, AreNotShortenedByADelayThatGuestsMeetAnyway) {
  fetch(1, 2ms, 4us);
  EXPECT_EQ(fetch(14, 20ms, 4us, 12ms), 0ns);
  EXPECT_EQ(stride.blocks(now), Stride::kMost);
}

TEST_F(Strides, StayShortOnANarrowLink) {
  for (int i = 0; i < 100; ++i) {
    fetch(1, 200us, 1ms);
    EXPECT_LE(stride.blocks(now), 16);
  }
}

TEST_F(Strides, YieldToAQueueAndReturnAfterIt) {
  fetch(14, 200us, 4us);
  EXPECT_GT(fetch(7, 30ms, 4us), 60ms);
  EXPECT_EQ(stride.blocks(now), Stride::kLeast);
  fetch(14, 200us, 4us);
  EXPECT_EQ(stride.blocks(now), Stride::kMost);
}

TEST_F(Strides, BeginShortAfterAPause) {
  fetch(14, 200us, 4us);
  EXPECT_EQ(stride.blocks(now + 5s), Stride::kLeast);
}

}  // namespace
}  // namespace millpond::cache
