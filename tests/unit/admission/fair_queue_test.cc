#include "storage/admission/fair_queue.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/world/link.h"
#include "sim/world/world.h"

namespace millpond::admission {
namespace {

// One loop's disks, and a link that serves them in the order of arrival.
class QueueBeforeALink : public testing::Test {
 protected:
  static constexpr double kBlocksASecond = 1024;
  static constexpr Duration kUntilProven = 9s;  // that the queue is its own

  struct Disk {
    Disk(FairQueue& queue, uint32_t weight) : weights{.disk = weight}, flow(queue, weights) {}

    Weights weights;
    FairQueue::Flow flow;
    double served = 0;
    Duration longest{};
  };

  QueueBeforeALink() { link.speed = 4 * kMiB; }
  ~QueueBeforeALink() override { world.shut_down(); }

  Disk& add(int depth, uint32_t weight = 1, Duration rest = {}) {
    Disk& disk = disks.emplace_back(queue, weight);
    for (int i = 0; i < depth; ++i) process.spawn(keep_asking(disk, rest));
    return disk;
  }
  // Gives the requests that were served in each second.
  double run_for(Duration time) {
    for (Disk& disk : disks) disk.served = 0, disk.longest = {};
    world.run_for(time);
    double served = 0;
    for (const Disk& disk : disks) served += disk.served;
    return served / in_seconds(time);
  }
  Task<> keep_asking(Disk& disk, Duration rest) {
    while (!stopped) {
      const Time began = env.now();
      queue.engage();
      FairQueue::Place place = co_await disk.flow.enter(kBlockBytes);
      co_await env.sleep(link.carry(world.now(), kBlockBytes) - world.now() + delay);
      place = nullptr;
      ++disk.served;
      disk.longest = std::max(disk.longest, env.now() - began);
      if (rest > 0s) co_await env.sleep(rest);
    }
  }
  Task<> get_stuck(Disk& disk) {
    const FairQueue::Place place = co_await disk.flow.enter(kMiB);
    co_await env.sleep(1h);
  }

  sim::World world;
  sim::Process& process = world.process("host");
  Env& env = process.env();
  sim::Link link;
  Duration delay = 200us;
  bool stopped = false;
  FairQueue queue{env, pb::TenantLoad::READS, 3ms};
  std::deque<Disk> disks;
};

TEST_F(QueueBeforeALink, SharesItByWeightWhateverTheDepth) {
  const Disk& deep = add(192);
  const Disk& shallow = add(8);
  const Disk& heavy = add(16, 3);
  run_for(kUntilProven);
  EXPECT_GT(run_for(5s), 0.98 * kBlocksASecond);
  EXPECT_NEAR(shallow.served / deep.served, 1, 0.02);
  EXPECT_NEAR(heavy.served / deep.served, 3, 0.06);
}

TEST_F(QueueBeforeALink, LetsALightDiskPass) {
  for (int i = 0; i < 20; ++i) add(16);
  const Disk& light = add(1, 1, 100ms);
  run_for(kUntilProven);
  run_for(5s);
  EXPECT_GT(light.served, 40);
  EXPECT_LT(light.longest, 15ms);
}

TEST_F(QueueBeforeALink, GoesOnPastRequestsThatAreStuck) {
  add(16);
  run_for(2s);
  for (int i = 0; i < 4; ++i) process.spawn(get_stuck(add(0)));
  run_for(3s);
  EXPECT_GT(run_for(1s), 0.9 * kBlocksASecond);
}

TEST_F(QueueBeforeALink, IsNotStarvedByADelayThatIsNoQueue) {
  for (int i = 0; i < 10; ++i) add(16);
  run_for(3s);
  delay = 60ms;
  run_for(2s);
  EXPECT_GT(run_for(60s), 0.6 * kBlocksASecond);
}

TEST_F(QueueBeforeALink, CostsNothingIfTheDelayWasNeverItsOwn) {
  delay = 40ms;
  add(16);
  EXPECT_GT(run_for(20s), 0.95 * 16 / in_seconds(delay + 1ms));
}

TEST_F(QueueBeforeALink, OpensOnceNothingWaits) {
  add(64);
  run_for(2s);
  stopped = true;
  run_for(4s);
  EXPECT_FALSE(queue.is_engaged());
}

}  // namespace
}  // namespace millpond::admission
