#include "node/pool/settling_policy.h"

#include <gtest/gtest.h>

namespace millpond::poolstore {
namespace {

// A log of 800 MiB that takes 100 MiB a second, and has just come to need its room.
class SettlingPolicyTest : public testing::Test {
 protected:
  using Mode = SettlingPolicy::Mode;

  SettlingPolicyTest() {
    pass(10s);
    EXPECT_EQ(policy.mode(), Mode::kWaiting);
    log.needs_room = true;
    pass(1s);
  }

  void pass(Duration time) {
    for (const Time end = now + time; now < end;) {
      bottleneck.begin_drive_wait(now);
      bottleneck.end_drive_wait(now + drive_wait);
      now += 25ms;
      bottleneck.note_host_queue(now, drive_wait + link_wait);
      log.stored_bytes = log.filled_bytes += intake / 40;
      log.waits = bottleneck.reading();
      settled += std::min(policy.speed(), pool_speed) / 40;
      policy.update(now, log, {400 * kMiB, settled, write_wait, thread_wait});
    }
  }

  Time now{};
  uint64_t intake = 100 * kMiB;
  uint64_t pool_speed = kGiB;
  uint64_t settled = 0;
  Duration drive_wait = 1ms;
  Duration link_wait{};
  Duration write_wait = 200us;
  Duration thread_wait = 50us;
  logstore::Bottleneck bottleneck;
  logstore::Lender::Demand log{
      .whole_bytes = 800 * kMiB, .slack_bytes = 100 * kMiB, .headroom_bytes = 200 * kMiB};
  SettlingPolicy policy{now};
};

TEST_F(SettlingPolicyTest, SettlesJustInTimeUntilTheStormEnds) {
  EXPECT_TRUE(policy.keeps_up());
  EXPECT_NEAR(static_cast<double>(policy.speed()), 200 * kMiB, kMiB);
  log.needs_room = false;
  pass(1min);
  EXPECT_EQ(policy.mode(), Mode::kPressed);
  intake = 0;
  pass(5s);
  EXPECT_EQ(policy.mode(), Mode::kQuiet);
  intake = 100 * kMiB;
  pass(1s);
  EXPECT_EQ(policy.mode(), Mode::kWaiting);
}

TEST_F(SettlingPolicyTest, AQuietLogIsSettledAtFullSpeedOnlyIfNoGuestWritesOrSomethingIsFull) {
  intake = 3 * kMiB;
  pass(10s);
  ASSERT_EQ(policy.mode(), Mode::kQuiet);
  EXPECT_GE(policy.speed(), 4 * intake);
  log.headroom_bytes = 0;
  pass(50ms);
  EXPECT_EQ(policy.speed(), 0);
  log.headroom_bytes = 200 * kMiB;
  intake = 0;
  pass(1s);
  EXPECT_NE(policy.speed(), 0) << "a guest's pause is not its end";
  pass(2s);
  EXPECT_EQ(policy.speed(), 0);
  intake = 3 * kMiB;
  link_wait = 20ms;
  pass(2s);
  EXPECT_EQ(policy.speed(), 0) << "it takes little only because the links are full";
}

TEST_F(SettlingPolicyTest, SparesADriveThatItBurdensAndTriesAgainLater) {
  drive_wait = 20ms;
  pass(300ms);
  EXPECT_EQ(policy.mode(), Mode::kPressed) << "a hiccup is no shortage";
  pass(2s);
  EXPECT_EQ(policy.mode(), Mode::kWaiting) << "hosts queue, but only for the drive";
  drive_wait = 1ms;
  pass(2min);
  EXPECT_EQ(policy.mode(), Mode::kPressed);
}

TEST_F(SettlingPolicyTest, BurdensTheDriveIfTheLinksAreShorter) {
  drive_wait = 5ms;
  pass(2s);
  ASSERT_EQ(policy.mode(), Mode::kWaiting);
  link_wait = 20ms;
  pass(2s);
  link_wait = 0ms;
  pass(1min);
  EXPECT_EQ(policy.mode(), Mode::kPressed);
}

TEST_F(SettlingPolicyTest, GoesOnThoughAWantOfCoresPutsItBehindAndMakesGuestsWait) {
  thread_wait = 3ms;
  drive_wait = write_wait = 4ms;
  pool_speed = intake / 2;
  for (int second = 0; second < 30; ++second) {
    bottleneck.note_credit_wait(now);
    pass(1s);
    ASSERT_TRUE(policy.keeps_up()) << second;
  }
  thread_wait = 50us;
  drive_wait = write_wait = 1ms;
  pool_speed = kGiB;
  pass(1min);
  EXPECT_TRUE(policy.keeps_up()) << "what it fell behind by is not held against the drive later";
}

TEST_F(SettlingPolicyTest, AWantOfCoresDoesNotHideASlowPool) {
  thread_wait = 3ms;
  write_wait = 20ms;
  pool_speed = intake / 2;
  pass(2s);
  EXPECT_EQ(policy.mode(), Mode::kWaiting);
}

TEST_F(SettlingPolicyTest, APoolThatFallsBehindGivesTheLogItsRoomBack) {
  pool_speed = intake / 2;
  log.is_overlent = true;
  pass(2s);
  EXPECT_FALSE(policy.keeps_up());
  EXPECT_EQ(policy.mode(), Mode::kRetreating);
  log.is_overlent = false;
  pass(1s);
  EXPECT_EQ(policy.mode(), Mode::kWaiting);
}

TEST_F(SettlingPolicyTest, TheLogLendsNoMoreUntilSettlingHasProvedItsSpeed) {
  policy = SettlingPolicy(now);
  log.stored_bytes = log.filled_bytes = settled = 0;
  pool_speed = intake / 10;
  for (int look = 0; look < 200; ++look) {
    pass(25ms);
    ASSERT_FALSE(policy.keeps_up());
  }
}

TEST_F(SettlingPolicyTest, AQuietLogLendsMoreOnlyWhileTheLinksAreFull) {
  intake = 3 * kMiB;
  pass(10s);
  ASSERT_EQ(policy.mode(), Mode::kQuiet);
  EXPECT_FALSE(policy.keeps_up());
  link_wait = 100ms;
  pass(2s);
  EXPECT_TRUE(policy.keeps_up());
  link_wait = 0ms;
  pass(10s);
  EXPECT_FALSE(policy.keeps_up());
}

TEST_F(SettlingPolicyTest, ALogAtTheEdgeOfQuietGoesOnLendingWhileTheLinksAreFull) {
  intake = 3 * kMiB;
  link_wait = 100ms;
  pass(10s);
  intake = 5 * kMiB;
  for (int step = 0; step < 200; ++step) {
    pass(25ms);
    ASSERT_TRUE(policy.keeps_up()) << step;
  }
  ASSERT_EQ(policy.mode(), Mode::kPressed);
  pool_speed = kMiB;
  pass(20s);
  EXPECT_FALSE(policy.keeps_up());
}

}  // namespace
}  // namespace millpond::poolstore
