#include "host/role/balancer.h"

#include <gtest/gtest.h>

#include <set>

#include "host/role/loop.h"
#include "host/role/places.h"

namespace millpond::host {
namespace {

// Each disk wants some share of a core, and a loop that has too little divides what it has.
class Balancing : public testing::Test {
 protected:
  void attach(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      refs.push_back(places->ref(wants.size()));
      wants.push_back(0);
    }
  }
  size_t loop_of(DiskId disk) { return *refs[disk].loop(); }
  size_t loops_used() {
    size_t used = 0;
    for (size_t i = 0; i < options.most; ++i) used += places->disks_on(i) > 0 ? 1 : 0;
    return used;
  }
  // Gives the number of moves.
  int run_for(Duration time) {
    int moves = 0;
    for (const Time end = now + time; now < end; now += 200ms) {
      std::vector<Balancer::Load> loads(options.most);
      for (DiskId disk = 0; disk < wants.size(); ++disk) {
        Balancer::Load& load = loads[loop_of(disk)];
        load.share = std::min(load.share + wants[disk], 1.0);
        load.work[disk] = static_cast<uint64_t>(wants[disk] * 10'000);
      }
      for (const Balancer::Move& move : balancer.plan(now, loads)) {
        EXPECT_TRUE(refs[move.disk].begin_move(move.to, 1));
        refs[move.disk].end_move();
        ++moves;
      }
    }
    return moves;
  }

  const LoopOptions options{.most = 12};
  const std::shared_ptr<Places> places = std::make_shared<Places>(options);
  Balancer balancer{options};
  std::vector<Places::Ref> refs;
  std::vector<double> wants;
  Time now{1h};
};

TEST_F(Balancing, ThirtyDesktopsBootOnOneLoop) {
  attach(30);
  std::ranges::fill(wants, 0.01);
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_EQ(loops_used(), 1);
}

TEST_F(Balancing, ALostRacksDesktopsWakeNoLoop) {
  attach(30);
  for (DiskId disk = 1000; disk < 1034; ++disk) {
    EXPECT_EQ(refs.emplace_back(places->ref(disk, /*is_for_takeover=*/true)).loop(), 0);
  }
  EXPECT_EQ(places->ref(2000, /*is_for_takeover=*/true).loop(), 1);
}

TEST_F(Balancing, DesktopsOnASlowMachineStayOnOneLoopWhileItWillDo) {
  attach(30);
  std::ranges::fill(wants, 0.023);
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(Balancing, DesktopsThatABurstHasDividedComeTogetherWhileTheyRun) {
  attach(30);
  std::ranges::fill(wants, 0.04);
  run_for(1s);
  EXPECT_GT(loops_used(), 1);
  std::ranges::fill(wants, 0.013);
  run_for(1min);
  EXPECT_EQ(loops_used(), 1);
}

TEST_F(Balancing, ManyDesktopsAreSpreadBeforeTheyBoot) {
  attach(240);
  EXPECT_EQ(run_for(2min), 0);
  std::ranges::fill(wants, 0.01);
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_EQ(loops_used(), 8);
}

TEST_F(Balancing, FlatOutDisksGetALoopEachAndComeTogetherAgain) {
  attach(8);
  std::ranges::fill(wants, 0.9);
  EXPECT_EQ(run_for(1s), 7);
  EXPECT_EQ(loops_used(), 8);
  EXPECT_EQ(run_for(1min), 0);
  std::ranges::fill(wants, 0.001);
  EXPECT_EQ(run_for(1min), 7);
  EXPECT_EQ(loops_used(), 1);
}

// One core's worth of work, as when eight disks have just begun.
TEST_F(Balancing, DisksWithQueuesAllLeaveAtOnceAndQuietOnesStay) {
  std::vector<Balancer::Load> loads(options.most);
  loads[0] = {.share = 1, .flat_out = 8};
  for (DiskId disk = 0; disk < 30; ++disk) loads[0].work[disk] = disk < 8 ? 1000 : 5;
  std::set<size_t> targets;
  for (const Balancer::Move& move : balancer.spread(now, loads, 0)) {
    EXPECT_LT(move.disk, 8);
    targets.insert(move.to);
  }
  EXPECT_EQ(targets.size(), 8);
}

TEST_F(Balancing, ADiskIsFlatOutOnlyWithBothAQueueAndSpeed) {
  const auto flat_out = [&](uint64_t work, Duration waited) {
    const Loop::Report before{.at = now, .disks = {{1, "d", 500, 9s}}};
    const Loop::Report after{.at = now + 1s, .disks = {{1, "d", 500 + work, 9s + waited}}};
    return after.load_since(before).flat_out;
  };
  EXPECT_EQ(flat_out(10'000, 12s), 1);
  EXPECT_EQ(flat_out(10'000, 1s), 0);
  EXPECT_EQ(flat_out(300, 16s), 0);
}

TEST_F(Balancing, AFlatOutDiskLeavesItsNeighbours) {
  attach(30);
  std::ranges::fill(wants, 0.005);
  wants[7] = 0.9;
  EXPECT_EQ(run_for(1min), 1);
  EXPECT_EQ(places->disks_on(loop_of(7)), 1);
}

TEST_F(Balancing, DisksStayWhereTheyAreWhenAllLoopsAreBusy) {
  attach(30);
  std::ranges::fill(wants, 0.9);
  run_for(10s);
  EXPECT_EQ(loops_used(), 12);
  EXPECT_EQ(run_for(1min), 0);
}

}  // namespace
}  // namespace millpond::host
