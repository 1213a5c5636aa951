// A whole failure domain goes, by accident or for maintenance.
#include "protocol/meta/keys.h"
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class ThreeRacks : public testing::Test, protected ClonePool {
 protected:
  explicit ThreeRacks(bool keeps_room = true)
      : ClonePool({.nodes = 6,
                   .hosts = 3,
                   .pool_bytes = 64 * kMiB,
                   .racks = 3,
                   .keeps_rebuild_room = keeps_room}) {}

  static std::vector<std::string> nodes_of(int rack) {
    return {fmt::format("node{}", rack), fmt::format("node{}", rack + 3)};
  }
  void stop(int rack) {
    for (const std::string& name : nodes_of(rack)) world.process(name).cut_power();
  }
  void start(int rack) {
    for (sim::Member* member : stage.cluster.members_of_rack(rack)) {
      if (member->role == sim::Role::kNode) stage.cluster.start(*member);
    }
  }
  Task<> excuse(std::vector<std::string> names, Duration time) {
    pb::MemberRequest request;
    request.mutable_along_with()->Assign(names.begin(), names.end());
    request.set_seconds(time / 1s);
    for (const std::string& name : names) {
      request.set_name(name);
      co_await stage.admin.call(admin::kExcuseNode, request);
    }
  }
  // Gives the refusal.
  std::string take_out(std::vector<std::string> names, Duration time = 1h) {
    const Result<> done = world.run(stage.process, attempt(excuse(std::move(names), time)));
    return done ? "" : done.error().what();
  }
  ptrdiff_t excused() {
    return std::ranges::count_if(stage.cluster.store().records(meta::nodes()),
                                 &pb::Node::away_until);
  }
};

// As in a pool that was too full to keep a rack's room back.
class ThreeFullRacks : public ThreeRacks {
 protected:
  ThreeFullRacks() : ThreeRacks(false) {}
};

TEST_F(ThreeRacks, OneIsRebuiltIfThereIsAmpleRoom) {
  write(50 * kMiB);
  stop(0);
  world.run_for(plan.repair_delay);
  EXPECT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

// The other two can hold it all, with next to nothing left.
TEST_F(ThreeFullRacks, OneIsRebuiltUnaidedThoughThatTakesTheGuestsRoom) {
  write(90 * kMiB);
  stop(0);
  world.run_for(2min);
  EXPECT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

TEST_F(ThreeFullRacks, TwoMachinesOfOneAreRebuiltInTurn) {
  world.process("node0").cut_power();
  world.run_for(1min);
  write(80 * kMiB);
  world.process("node3").cut_power();
  world.run_for(2min);
  EXPECT_THAT(problems(), testing::Not(testing::HasSubstr("out of reach")));
  EXPECT_TRUE(becomes_whole());
}

TEST_F(ThreeFullRacks, OneThatIsRemovedIsRebuiltWhole) {
  write(90 * kMiB);
  ASSERT_EQ(take_out(nodes_of(0)), "");
  stop(0);
  world.run_for(30s);
  EXPECT_GT(status().degraded_bytes(), 0);
  for (const std::string& name : nodes_of(0)) {
    pb::MemberRequest request;
    request.set_name(name);
    command(admin::kRemoveNode, request);
  }
  EXPECT_TRUE(becomes_whole()) << problems();
  // Groups with no data move last.
  EXPECT_TRUE(eventually([&] { return !problems().contains("wiped or removed"); })) << problems();
  expect_contents();
}

TEST_F(ThreeRacks, EachInTurnIsTakenOutWithNoRebuild) {
  write(10 * kMiB);
  for (int rack = 0; rack < plan.racks; ++rack) {
    ASSERT_EQ(take_out(nodes_of(rack)), "");
    stop(rack);
    const ProbeCount moves("repair.move_started");
    write(5 * kMiB);
    world.run_for(4 * plan.repair_delay);
    EXPECT_THAT(problems(), testing::HasSubstr("for maintenance"));
    start(rack);
    ASSERT_TRUE(eventually([&] { return status().health() == "ok"; })) << problems();
    EXPECT_EQ(moves(), 0);
    EXPECT_EQ(excused(), 0);
  }
  expect_contents();
}

TEST_F(ThreeRacks, ANodeThatHasJustRegisteredAgainIsNotRebuilt) {
  ASSERT_EQ(take_out({"node0"}), "");
  sim::Member& node = *stage.cluster.members(sim::Role::kNode).front();
  node.process.kill();
  world.run_for(2 * plan.repair_delay);
  const ProbeCount moves("repair.move_started");
  stage.cluster.start(node);
  while (excused() > 0) world.run_for(100us);
  node.process.pause();
  world.run_for(plan.repair_delay - 1s);
  EXPECT_EQ(moves(), 0);
  EXPECT_TRUE(eventually([&] { return moves() > 0; }));
}

TEST_F(ThreeRacks, OneThatIsForgottenIsRebuilt) {
  write(10 * kMiB);
  ASSERT_EQ(take_out(nodes_of(0), 40s), "");
  stop(0);
  world.run_for(30s);
  EXPECT_GT(status().degraded_bytes(), 0);
  EXPECT_TRUE(becomes_whole()) << problems();
}

TEST_F(ThreeRacks, NoSecondIsTakenOut) {
  ASSERT_EQ(take_out(nodes_of(0), 10s), "");
  EXPECT_THAT(take_out(nodes_of(1)), testing::HasSubstr("would have no copy within reach"));
  EXPECT_EQ(excused(), 2);
  world.run_for(11s);
  EXPECT_EQ(take_out(nodes_of(1)), "");
}

TEST_F(ThreeRacks, NoneIsTakenOutJustAfterAPartnerHasDied) {
  world.process("node1").cut_power();
  EXPECT_THAT(take_out(nodes_of(0)), testing::HasSubstr("node1"));
  EXPECT_EQ(excused(), 0);
  EXPECT_EQ(take_out(nodes_of(1)), "");
}

TEST_F(ThreeRacks, OfTwoCommandsForPartnersOneIsRefused) {
  const pb::Group group = stage.cluster.store().records(meta::groups()).front();
  stage.cluster.store().latency = {50ms, 50ms};
  // Each waits for this one's answer, having read the records.
  world.process("node0").network_delay = 100ms;
  std::vector<Task<Result<>>> commands;
  for (const pb::Node& node : stage.cluster.store().records(meta::nodes())) {
    if (std::ranges::count(group.nodes(), node.id()) > 0) {
      commands.push_back(attempt(excuse({node.name()}, 1h)));
    }
  }
  world.run(stage.process, gather(stage.env, std::move(commands)));
  EXPECT_EQ(excused(), 1);
}

}  // namespace
}  // namespace millpond::host
