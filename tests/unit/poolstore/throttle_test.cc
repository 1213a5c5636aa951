#include "node/pool/throttle.h"

#include <gtest/gtest.h>

#include "node/pool/write_window.h"
#include "sim/world/world.h"

namespace millpond::poolstore {
namespace {

class ThrottleTest : public testing::Test {
 protected:
  Task<> pass_in_pieces(uint64_t bytes) {
    throttle.expect(bytes);
    for (uint64_t done = 0; done < bytes; done += 256 * kKiB) co_await throttle.pass(256 * kKiB);
  }
  Duration time_for(uint64_t bytes) {
    const Time began = process.env().now();
    world.run(process, pass_in_pieces(bytes));
    return process.env().now() - began;
  }
  void fill_log(uint64_t bytes_per_second, int seconds) {
    small_records.add(bytes_per_second * seconds);
    world.run_for(1s * seconds);
  }

  sim::World world{1};
  sim::Process& process = world.process("node");
  admission::ByteCount small_records;
  Throttle throttle{process.env(), {.small_records = small_records}};
};

TEST_F(ThrottleTest, ALumpIsSpreadOutOnlyWhileTheLogIsBusy) {
  EXPECT_LT(time_for(8 * kMiB), 1ms);
  fill_log(100 * kMiB, 5);
  const Duration spread = time_for(8 * kMiB);
  EXPECT_GT(spread, 60ms);
  EXPECT_LT(spread, 80ms);
  fill_log(0, 5);
  EXPECT_LT(time_for(8 * kMiB), 1ms);
}

TEST_F(ThrottleTest, ABacklogDoesNotWaitForASlowLog) {
  fill_log(10 * kMiB, 5);
  EXPECT_LT(time_for(256 * kMiB), 1s);  // 4 s at the least speed
}

TEST_F(ThrottleTest, ASyncThatAGuestAwaitsComesSooner) {
  EXPECT_EQ(throttle.sync_interval(/*is_awaited=*/true), 0ms);
  fill_log(100 * kMiB, 5);
  EXPECT_GT(throttle.sync_interval(true), 0ms);
  EXPECT_LT(throttle.sync_interval(true), throttle.sync_interval(false));
}

TEST(WriteWindow, FollowsTheSpeedOfTheDevice) {
  WriteWindow window;
  const auto after_writes_at = [&](uint64_t bytes_per_second) {
    for (int i = 0; i < 100; ++i) {
      const double bytes = static_cast<double>(window.blocks() * kBlockBytes);
      window.note_write(window.blocks() / 2,
                        from_seconds(bytes / static_cast<double>(bytes_per_second)));
    }
    return window.blocks();
  };
  EXPECT_EQ(after_writes_at(4 * kGiB), WriteWindow::kMostBlocks);
  EXPECT_NEAR(after_writes_at(500 * kMiB), 384, 100);
  EXPECT_EQ(after_writes_at(100 * kMiB), WriteWindow::kLeastBlocks);
  for (int i = 0; i < 1000; ++i) window.note_write(8, 300us);
  EXPECT_EQ(window.blocks(), WriteWindow::kLeastBlocks) << "small writes are quick on any device";
}

}  // namespace
}  // namespace millpond::poolstore
