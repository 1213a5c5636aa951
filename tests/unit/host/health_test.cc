// What `status` says of nodes that run and are of no use, or of little. No guest is busy.
#include <gmock/gmock.h>

#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;
using testing::Not;

class Health : public Site {
 protected:
  std::string health() { return command(admin::kStatus, {}).health(); }
  std::string problems() {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    std::string text;
    for (const pb::Problem& problem : status.problems()) {
      text += fmt::format("{}; {}; {}\n", problem.what(), problem.why(), problem.action());
    }
    return text;
  }
  static std::string is(const sim::Member* node, std::string_view what) {
    return fmt::format("node {} is {}", node->name(), what);
  }
  void add_node() {
    cluster.add(sim::Role::kNode);
    world.run_for(5s);
  }
  void excuse(const sim::Member* node, Duration time) {
    pb::MemberRequest request;
    request.set_name(node->name());
    request.set_seconds(time / 1s);
    command(admin::kExcuseNode, request);
  }
  void expect_recovery(Duration time) {
    world.run_for(time);
    EXPECT_EQ(problems(), "");
    EXPECT_EQ(health(), "ok");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Health, kSeeds);

TEST_P(Health, IsNotOkWhileALogsOrAPoolsDriveHangs) {
  for (sim::Drive* drive : {&spare->log(), &spare->pool()}) {
    const sim::Latency usual = drive->write_latency;
    delay_writes(*drive, 8s);
    world.run_for(6s);
    EXPECT_EQ(health(), "degraded");
    EXPECT_THAT(problems(), HasSubstr(is(spare, "stalled")));
    drive->write_latency = usual;
    expect_recovery(15s);
  }
}

TEST_P(Health, IsNotOkASecondAfterAHostIsCutFromANode) {
  wires.cut(host(0), spare->process);
  world.run_for(900ms);
  EXPECT_EQ(health(), "degraded");
  wires.heal_all();
  expect_recovery(15s);
}

TEST_P(Health, IsNotOkTheMomentThatAHostIsCutFromANode) {
  wires.cut(host(0), spare->process);
  EXPECT_THAT(problems(), HasSubstr("cannot reach node " + spare->name()));
  wires.heal_all();
  expect_recovery(15s);
}

TEST_P(Health, IsNotOkWhileAHostIsCutFromANodeThatItDoesNotWatch) {
  for (int i = 0; i < 7; ++i) cluster.add(sim::Role::kNode);
  for (int i = 0; i < 17; ++i) cluster.add(sim::Role::kHost);
  expect_recovery(5s);
  for (size_t i = 3; i < 7; ++i) {
    wires.cut(host(2), cluster.members(sim::Role::kNode)[i]->process);
    EXPECT_EQ(health(), "degraded");
    wires.heal_all();
    expect_recovery(5s);
  }
}

TEST_P(Health, IsNotOkJustAfterACutOfAHostThatTheManagerCannotCall) {
  wires.block_new(manager(), host(0));
  wires.reset_connections(manager());
  world.run_for(5s);
  wires.cut(host(0), spare->process);
  EXPECT_NE(health(), "ok");
}

TEST_P(Health, IsNotOkWhileThePathToANodeThatAHostDoesNotWatchDropsFullFrames) {
  for (int i = 0; i < 7; ++i) cluster.add(sim::Role::kNode);
  for (int i = 0; i < 17; ++i) cluster.add(sim::Role::kHost);
  for (size_t i = 3; i < 7; ++i) {
    expect_recovery(10s);
    wires.drop_full_frames(host(2), cluster.members(sim::Role::kNode)[i]->process);
    EXPECT_EQ(health(), "degraded");
    wires.heal_all();
  }
}

TEST_P(Health, NamesAPoolThatTakesNoDataSinceItsDriveFailedForAMoment) {
  const auto is_named = [&] { return problems().contains("node " + first->name() + " "); };
  first->pool().write_error_rate = 1;
  ASSERT_TRUE(eventually(is_named));
  first->pool().write_error_rate = 0;
  // Its node starts it again after 30 s.
  world.run_for(25s);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(problems(), HasSubstr(is(first, "down: its drive has failed")));
  restart(*first);
  expect_recovery(30s);
}

TEST_P(Health, IsNotOkTheMomentThatADriveHangsOrFails) {
  for (sim::Drive* drive : {&spare->log(), &spare->pool()}) {
    const sim::Latency usual = drive->write_latency;
    delay_writes(*drive, 8s);
    EXPECT_EQ(health(), "degraded");
    drive->write_latency = usual;
    expect_recovery(15s);
  }
  spare->pool().read_error_rate = 1;
  EXPECT_EQ(health(), "degraded");
}

TEST_P(Health, IsNotOkWhileADriveCannotBeRead) {
  spare->pool().read_error_rate = 1;
  world.run_for(5s);
  EXPECT_EQ(health(), "degraded");
  spare->pool().read_error_rate = 0;
  expect_recovery(5s);
}

TEST_P(Health, IsNotOkOnceAnIdleDriveHasFailed) {
  spare->log().write_error_rate = 1;
  world.run_for(3s);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(problems(), HasSubstr(is(spare, "down: its drive has failed")));
}

// The errors begin between a snapshot's commit and its destage, so that neither a trial write nor a
// note meets them first.
TEST_P(Health, IsNotOkOnceAPoolsDataWritesFail) {
  client->write(0, 1);
  const ProbeCount failed("poolstore.write_error");
  TaskGroup faults(stage.env);
  cluster.store().on_commit = [&](const pb::CommitRequest& /*request*/) {
    if (record().cuts().empty() || !faults.empty() || first->pool().write_error_rate > 0) return;
    host(0).pause();
    faults.spawn(after(30ms, [this] {
      for (const sim::Member* node : nodes()) node->pool().write_error_rate = 1;
      host(0).resume();
    }));
  };
  snapshot("d@s");
  cluster.store().on_commit = nullptr;
  ASSERT_TRUE(eventually([&] { return failed() >= 2; }, 100ms));
  world.run_for(6s);
  for (const sim::Member* node : nodes()) {
    EXPECT_THAT(problems(), HasSubstr(is(node, "down: its drive has failed")));
  }
}

TEST_P(Health, IsNotOkWithNoHostUp) {
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  world.run_for(3s);
  EXPECT_EQ(health(), "unavailable");
  EXPECT_THAT(problems(), HasSubstr("no host is up"));
  cluster.start(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(5s);
  EXPECT_EQ(health(), "ok");
}

TEST_P(Health, IsNotOkWhileANodesPacketsToHostsAreLost) {
  for (size_t i = 0; i < 3; ++i) wires.cut_one_way(spare->process, host(i));
  world.run_for(4s);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(problems(), HasSubstr(is(spare, "unreachable")));
  wires.heal_all();
  expect_recovery(10s);
}

TEST_P(Health, IsNotOkWhileOneHostMissesOneNode) {
  wires.cut(spare->process, host(2));
  world.run_for(4s);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(problems(), HasSubstr(fmt::format("host {} cannot reach node {}", host(2).name(),
                                                spare->name())));
  wires.heal_all();
  expect_recovery(10s);
}

TEST_P(Health, IsNotOkWhileOnlySmallPacketsReachANode) {
  spare->process.downlink.most_packet_bytes = 1500;
  world.run_for(10s);
  EXPECT_EQ(health(), "degraded");
  EXPECT_THAT(problems(), HasSubstr(is(spare, "unreachable")));
  spare->process.downlink.most_packet_bytes = SIZE_MAX;
  expect_recovery(10s);
}

TEST_P(Health, WritesLeaveLogsThatOnlySmallPacketsReach) {
  add_node();
  add_node();
  world.run_for(10s);
  const std::vector<pb::Node> records = cluster.store().records(meta::nodes());
  const pb::Epoch epoch = *record().epochs().rbegin();
  for (int i = 0; i < 2; ++i) {
    const auto node = std::ranges::find(records, epoch.members(i).node(), &pb::Node::id);
    world.process(node->name()).downlink.most_packet_bytes = 1500;
  }
  EXPECT_TRUE(client->succeeds(client->send_write(0, 1)));
}

TEST_P(Health, SaysWhyARebuildMakesNoProgress) {
  for (uint8_t block = 0; block < 8; ++block) {
    client->write(block, 1);
    snapshot(fmt::format("d@{}", block));
  }
  world.run_for(5s);
  wires.cut(second->process, spare->process);
  first->process.kill();
  world.run_for(plan.repair_delay + 1min);
  EXPECT_THAT(problems(), HasSubstr("copying between nodes makes no progress"));
  wires.heal_all();
  world.run_for(1min);
  EXPECT_THAT(problems(), Not(HasSubstr("no progress")));
}

TEST_P(Health, KeepsSayingSoWhileAMoveIsGivenUpAndTriedAgain) {
  for (uint8_t block = 0; block < 8; ++block) {
    client->write(block, 1);
    snapshot(fmt::format("d@{}", block));
  }
  world.run_for(5s);
  wires.cut(second->process, spare->process);
  first->process.kill();
  const auto complains = [&] { return problems().contains("makes no progress"); };
  world.run_for(plan.repair_delay + 30s);
  const ProbeCount given_up("repair.move_given_up");
  for (int look = 0; look < 600; ++look, world.run_for(1s)) ASSERT_TRUE(complains()) << look;
  EXPECT_GT(given_up(), 0);
}

TEST_P(Health, IsSteadyWhenNodesHaveRestartedOnFullFileSystems) {
  for (sim::Member* node : nodes()) {
    restart(*node, [node] { node->log().full = node->pool().full = true; });
  }
  world.run_for(5s);
  const uint64_t capacity = command(admin::kStatus, {}).pool().capacity_bytes();
  for (int second = 0; second < 20; ++second, world.run_for(1s)) {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    EXPECT_NE(status.health(), "ok");
    EXPECT_EQ(status.pool().capacity_bytes(), capacity);
  }
  EXPECT_THAT(problems(), HasSubstr(is(first, "full")));
  for (sim::Member* node : nodes()) node->log().full = node->pool().full = false;
  expect_recovery(10s);
}

TEST_P(Health, ReturnsOnceTheCopiesOfAFailedOrHangingPoolAreRebuilt) {
  add_node();
  client->write(0, 1);
  if (GetParam() % 2 == 0) {
    delay_writes(first->pool(), 1h);
  } else {
    first->pool().write_error_rate = 1;
  }
  world.run_for(plan.repair_delay + 20s);
  EXPECT_EQ(health(), "ok") << problems();
  EXPECT_THAT(problems(), HasSubstr("node " + first->name()));
  second->process.kill();
  client->write(1, 2);
  EXPECT_EQ(client->read(0), 1);
}

TEST_P(Health, NamesASlowDriveButNotAHiccup) {
  world.run_for(10s);
  const sim::Latency usual = spare->log().write_latency;
  delay_writes(spare->log(), 900ms);
  world.run_for(1500ms);
  spare->log().write_latency = usual;
  for (int second = 0; second < 10; ++second, world.run_for(1s)) EXPECT_EQ(problems(), "");

  delay_writes(spare->log(), 35ms);
  world.run_for(10s);
  EXPECT_THAT(problems(), HasSubstr(is(spare, "slow; a write to its log takes 35 ms")));
  EXPECT_EQ(health(), "ok");
  spare->log().write_latency = usual;
  expect_recovery(10s);
}

TEST_P(Health, NamesANodeThatIsFrozenMostOfTheTimeAndNoneForAHostThatIs) {
  const auto stutter = [&](sim::Process& process) {
    for (int round = 0; round < 50; ++round) {
      process.pause();
      world.run_for(211ms);
      process.resume();
      world.run_for(23ms);
    }
  };
  stutter(host(1));
  EXPECT_EQ(problems(), "");
  stutter(spare->process);
  EXPECT_THAT(problems(),
              testing::AnyOf(HasSubstr(is(spare, "slow")), HasSubstr(is(spare, "lossy"))));
  EXPECT_THAT(problems(), Not(HasSubstr(first->name())));
  expect_recovery(15s);
}

TEST_P(Health, RebuildsNothingForAPlannedStopUntilItsTimeIsUp) {
  add_node();
  const ProbeCount moves("repair.move_started");
  excuse(spare, plan.repair_delay + 1min);
  spare->process.kill();
  world.run_for(plan.repair_delay + 40s);
  EXPECT_EQ(moves(), 0);
  EXPECT_THAT(problems(), HasSubstr("away as planned"));
  world.run_for(30s);
  EXPECT_GT(moves(), 0);
}

TEST_P(Health, ForgetsAPlannedStopOnceTheNodeIsBack) {
  add_node();
  excuse(spare, 1h);
  restart(*spare);
  world.run_for(5s);
  const ProbeCount moves("repair.move_started");
  spare->process.kill();
  world.run_for(plan.repair_delay + 5s);
  EXPECT_GT(moves(), 0);
}

}  // namespace
}  // namespace millpond::host
