#include "storage/admission/lag.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::admission {
namespace {

// A thread that can take kCapacity, and whose lag grows as a queue's does.
class LagBrakeTest : public testing::Test {
 protected:
  static constexpr double kCapacity = 64 * kMiB;
  static constexpr uint64_t kDisks = 1000;
  static constexpr double kStep = 0.05;

  // Gives the mean intake, as a part of the capacity.
  double run(double seconds, double load) {
    double sum = 0;
    longest = {};
    for (int i = 0; i < seconds / kStep; ++i) {
      const double granted = brake.share() == 0 ? load : brake.share() * kDisks / kCapacity;
      const double used = std::min({load, granted, 1.0});
      const Duration lag = from_seconds(0.0005 / std::max(1 - used, 0.002));
      longest = std::max(longest, lag);
      sum += used * kStep;
      brake.update(kStep, {.lag = lag,
                           .credits = used * kCapacity,
                           .records = used * kCapacity / kBlockBytes,
                           .writers = kDisks,
                           .is_waited_for = granted < load});
    }
    return sum / seconds;
  }

  LagBrake brake;
  Duration longest{};
};

TEST_F(LagBrakeTest, ASwampedThreadGetsItsLagBackAndLetsGoAfterwards) {
  run(3, 3);
  EXPECT_GT(run(20, 3), 0.75);
  EXPECT_LT(longest, 10ms);
  run(1, 0.5);
  EXPECT_EQ(brake.share(), 0);
}

TEST_F(LagBrakeTest, AStormThatKeepsUpIsNeverHeldBack) { EXPECT_NEAR(run(20, 0.97), 0.97, 0.005); }

TEST_F(LagBrakeTest, NeitherOnePauseNorALateThreadWithFewRecordsHoldsAnyoneBack) {
  brake.update(5, {.lag = 5s, .credits = kMiB, .records = 5000, .writers = kDisks});
  EXPECT_EQ(brake.share(), 0);
  run(1, 0.5);
  for (int i = 0; i < 100; ++i) {
    brake.update(0.1, {.lag = 50ms, .credits = kMiB, .records = 3000, .writers = kDisks});
    ASSERT_EQ(brake.share(), 0);
  }
}

TEST(LagMeterTest, SeesThatItsThreadWasStopped) {
  sim::World world;
  sim::Process& node = world.process("node");
  LagMeter meter(node.env());
  meter.take(true);
  world.run_for(100ms);
  EXPECT_LT(meter.take(true), 1ms);
  node.pause();
  world.run_for(200ms);
  node.resume();
  world.run_for(1ms);
  EXPECT_GT(meter.take(true), 150ms);
}

}  // namespace
}  // namespace millpond::admission
