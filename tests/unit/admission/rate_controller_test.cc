#include "storage/admission/rate_controller.h"

#include <gmock/gmock.h>

namespace millpond::admission {
namespace {

// A storm of equal disks, on a log that holds under five seconds of it.
class RateControllerTest : public testing::Test {
 protected:
  static constexpr double kRoom = 600 * kMiB;
  static constexpr uint64_t kDisks = 600;
  static constexpr double kStep = 0.01;  // of the log, in 50 ms

  // Whether a grant is in force after one more step, which leaves the log so.
  bool step(double fill, double live) {
    const double stored = kStep * kRoom * (++steps_ % 2 == 0 ? 1.3 : 0.7);
    for (DiskId disk = 0; disk < kDisks; ++disk) {
      rate_controller_.note_stored(disk, static_cast<uint64_t>(stored / kDisks));
    }
    rate_controller_.update(Time() + steps_ * 50ms,
                            {.fill = fill,
                             .room_bytes = static_cast<uint64_t>(kRoom),
                             .live_credits = static_cast<uint64_t>(live * kRoom),
                             .weight = kDisks});
    return rate_controller_.grant().share != 0;
  }

  int steps_ = 0;
  RateController rate_controller_{Time()};
};

TEST_F(RateControllerTest, ATrickleOfEarlyReleasesIsNotTakenForThePoolsSpeed) {
  // Snapshots release a little from the start. No chunk is free until the last disk has destaged.
  for (int i = 1; i <= 62; ++i) {
    ASSERT_FALSE(step(i * kStep, std::min(0.95 * i * kStep, 0.33))) << "at step " << i;
  }
}

TEST_F(RateControllerTest, OneBurstIntoALogThatKeepsUpHoldsNobodyBack) {
  for (int i = 1; i <= 200; ++i) step(std::min(i * kStep, 0.58), std::min(i * kStep, 0.25));
  rate_controller_.note_stored(0, static_cast<uint64_t>(3 * kStep * kRoom));
  EXPECT_FALSE(step(0.58, 0.25));
}

TEST_F(RateControllerTest, LetsGoOfALoadThatGoesOnOnceThePoolHasCaughtUp) {
  for (int i = 1; i <= 200; ++i) step(std::min(i * kStep, 0.5), std::min(i * kStep, 0.25));
  bool throttled = false;
  for (int i = 1; i <= 40; ++i) throttled = step(0.5 + i * kStep, 0.25 + i * kStep);
  ASSERT_TRUE(throttled);
  for (int i = 160; i > 0; --i) step(0.5 + i * kStep / 4, 0.25 + i * kStep / 4);
  for (int i = 0; i < 100; ++i) throttled = step(0.5, 0.25);
  EXPECT_FALSE(throttled);
}

TEST_F(RateControllerTest, WhileDisksWaitItRaisesTheShareByDegreesAndNeverLetsGo) {
  for (int i = 1; i <= 200; ++i) step(std::min(i * kStep, 0.5), std::min(i * kStep, 0.25));
  for (int i = 1; i <= 40; ++i) step(0.5 + i * kStep, 0.25 + i * kStep);
  for (int i = 0; i < 200; ++i) step(0.8, 0.4);
  // Half the log comes free at once.
  const uint64_t share = rate_controller_.grant().share;
  for (int i = 0; i < 100; ++i) {
    rate_controller_.note_waiting(Time() + steps_ * 50ms, true);
    ASSERT_TRUE(step(0.45, 0.4));
    if (i == 10) EXPECT_LT(rate_controller_.grant().share, share * 5 / 4);
  }
  // They are all in debt, so nothing comes in, and the log drains.
  for (int i = 0; i < 100; ++i) {
    const Time now = Time() + ++steps_ * 50ms;
    rate_controller_.note_waiting(now, true);
    rate_controller_.update(
        now, {.fill = 0.1, .room_bytes = static_cast<uint64_t>(kRoom), .weight = kDisks});
    ASSERT_NE(rate_controller_.grant().share, 0);
  }
}

TEST_F(RateControllerTest, AShareThatDisksWaitForRisesThoughNoneHasWrittenMuchHere) {
  for (int i = 1; i <= 100; ++i) step(i * kStep, i * kStep);
  const auto share_after_a_while = [&](bool is_lowest) {
    for (int i = 0; i < 200; ++i) {
      const Time now = Time() + ++steps_ * 50ms;
      rate_controller_.note_waiting(now, is_lowest);
      rate_controller_.update(now, {.room_bytes = static_cast<uint64_t>(kRoom), .weight = kDisks});
    }
    return rate_controller_.grant().share;
  };
  EXPECT_LT(share_after_a_while(false), kRoom / 100);
  EXPECT_GT(share_after_a_while(true), kRoom);
}

}  // namespace
}  // namespace millpond::admission
