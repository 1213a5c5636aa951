#include "node/drive/waits.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::drive {
namespace {

class WaitsTest : public testing::Test {
 protected:
  // Seconds in each of which one operation takes `time`.
  void work(int seconds, Duration time) {
    for (int i = 0; i < seconds; ++i) {
      {
        const Waits::Timing timing(waits);
        world.run_for(time);
      }
      world.run_for(1s - time);
      waits.close_period();
    }
  }
  void rest(int seconds) {
    for (int i = 0; i < seconds; ++i) {
      world.run_for(1s);
      waits.close_period();
    }
  }

  sim::World world;
  Waits waits{world.process("node").env()};
};

TEST_F(WaitsTest, ASlowDriveThatIsTriedAgainIsKnownAfterOnePeriod) {
  work(5, 900ms);
  rest(29);
  EXPECT_EQ(waits.typical(), 900ms);
  rest(2);
  EXPECT_EQ(waits.typical(), 0ns);
  work(1, 900ms);
  EXPECT_EQ(waits.typical(), 900ms);
}

TEST_F(WaitsTest, AHiccupAfterARestDoesNotShow) {
  work(5, 1ms);
  rest(40);
  work(2, 900ms);
  EXPECT_EQ(waits.typical(), 1ms);
}

}  // namespace
}  // namespace millpond::drive
