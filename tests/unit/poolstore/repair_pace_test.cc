#include "node/pool/repair_pace.h"

#include <gtest/gtest.h>

#include "runtime/base/histogram.h"
#include "sim/world/world.h"

namespace millpond::poolstore {
namespace {

// A repair and guests share one device, which serves them in turn.
class RepairPaceTest : public testing::Test {
 protected:
  static constexpr uint64_t kPiece = 64 * kKiB;
  static constexpr std::array<NodeId, 1> kSource{1};

  Task<> use_device(uint64_t bytes) {
    free_at = std::max(free_at, env.now()) + Duration(bytes * (1s / 1ns) / device_speed);
    co_await env.sleep_until(free_at + 300us);
  }
  Task<> ping(NodeId /*node*/) {
    if (is_silent) throw Error(Code::kUnavailable, "no answer");
    if (world.random().chance(hiccups)) co_await env.sleep(2ms);
    co_await use_device(kBlockBytes);
  }
  Task<> keep_copying() {
    for (;; copied += kPiece) {
      co_await pace.pass_copy(kPiece, kSource);
      co_await use_device(kPiece);
    }
  }
  Task<> read_beside_repair(Duration time) {
    TaskGroup copies(env);
    for (int i = 0; i < 64; ++i) copies.spawn(keep_copying());
    for (const Time end = env.now() + time; env.now() < end; co_await env.sleep(1ms)) {
      const Time start = env.now();
      pace.count_guest_requests(10);
      co_await use_device(kBlockBytes);
      guests.record(env.now() - start);
    }
  }
  // Bytes a second, once it has converged.
  uint64_t speed_on(uint64_t device) {
    device_speed = device;
    world.run(process, read_beside_repair(2s));
    copied = 0;
    guests = {};
    world.run(process, read_beside_repair(4s));
    return copied / 4;
  }

  sim::World world{1};
  sim::Process& process = world.process("node");
  Env& env = process.env();
  RepairPace pace{env, std::bind_front(&RepairPaceTest::ping, this)};
  uint64_t device_speed = 0;
  Time free_at;
  bool is_silent = false;
  double hiccups = 0;  // the share of pings that are late for no fault of the repair's
  uint64_t copied = 0;
  Histogram guests;
};

TEST_F(RepairPaceTest, ItFollowsTheDeviceAndKeepsItsQueueShort) {
  for (const uint64_t device : {2000 * kMiB, 200 * kMiB, 1000 * kMiB}) {
    EXPECT_GT(speed_on(device), device * 7 / 10);
    EXPECT_LT(guests.quantile(0.99), 3ms) << device;  // 20 ms on the slowest, if it is not paced
  }
}

TEST_F(RepairPaceTest, HiccupsOfABusyMachineDoNotHoldItDown) {
  hiccups = 0.15;
  EXPECT_GT(speed_on(1000 * kMiB) / kMiB, 600);
  EXPECT_LT(guests.quantile(0.99), 3ms);
}

TEST_F(RepairPaceTest, ItBeginsGentlyBesideGuestsThatCameAfterAQuietNight) {
  device_speed = 2000 * kMiB;
  is_silent = true;
  world.run_for(8h);
  for (int i = 0; i < 20; ++i, world.run_for(50ms)) pace.count_guest_requests(50);
  world.run(process, read_beside_repair(200ms));
  EXPECT_LT(copied / kMiB, 12);
}

TEST_F(RepairPaceTest, WithoutAnswersItKeepsTheLeastSpeed) {
  is_silent = true;
  const uint64_t mib_per_second = speed_on(2000 * kMiB) / kMiB;
  EXPECT_NEAR(mib_per_second, 48, 1);
}

}  // namespace
}  // namespace millpond::poolstore
