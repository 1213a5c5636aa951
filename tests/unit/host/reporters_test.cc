// Whose word makes a host silent, and where its disks go then.
#include <gmock/gmock.h>

#include "host/role/host.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;
using testing::Not;

class Reporters : public Site {
 protected:
  std::string problems() { return command(admin::kStatus, {}).DebugString(); }
  void add_nodes(int count) {
    for (int i = 0; i < count; ++i) cluster.add(sim::Role::kNode);
    world.run_for(20s);
    const pb::Epoch epoch = *record().epochs().rbegin();
    const std::vector<pb::Node> records = cluster.store().records(meta::nodes());
    for (const pb::Member& member : epoch.members()) {
      logs.push_back(
          &world.process(std::ranges::find(records, member.node(), &pb::Node::id)->name()));
    }
  }
  void cut_from_nodes(size_t index) {
    for (const sim::Member* node : nodes()) wires.cut(host(index), node->process);
  }
  void expect_undisturbed(Duration time) {
    const ProbeCount moves("manager.failover");
    client->write(0, 1);
    world.run_for(time);
    EXPECT_EQ(moves(), 0);
    EXPECT_EQ(try_open(1), nullptr);
    EXPECT_THAT(problems(), Not(HasSubstr("cannot serve")));
    EXPECT_TRUE(client->succeeds(client->send_write(0, 2)));
  }
  // Leaves "d" and so many more disks on host 0.
  void add_disks(int count) {
    for (int i = 0; i < count; ++i) {
      create(fmt::format("e{}", i));
      clients.push_back(open(0, fmt::format("e{}", i)));
    }
  }
  size_t owned(size_t index) {
    return cluster.store().records(meta::owned_by(sim::Cluster::host_name(index))).size();
  }
  Task<> run_namesake(sim::Process& process) {
    rpc::Network network(process.env(), cluster.handshake());
    co_await serve(network,
                   {.name = "host0",
                    .managers = cluster.manager_addresses(),
                    .address = "namesake:1",
                    .socket = "/run/namesake",
                    .memory_bytes = plan.host_bytes},
                   {});
  }

  std::vector<sim::Process*> logs;  // of "d"
  std::vector<std::unique_ptr<Client>> clients;
};
INSTANTIATE_TEST_SUITE_P(, Reporters, kSeeds);

TEST_P(Reporters, ThatTheManagerHasLostDoNotCountAgainstAHost) {
  add_nodes(3);
  for (sim::Process* log : {logs[0], logs[1]}) wires.cut(manager(), *log);
  expect_undisturbed(20s);
}

TEST_P(Reporters, ThatAHostHasLeftDoNotSpeakForThoseThatTheManagerHasLost) {
  add_nodes(3);
  // The host goes to another log for a while, which then remembers it.
  logs[2]->pause();
  world.run_for(3s);
  logs[2]->resume();
  world.run_for(10s);
  for (sim::Process* log : logs) wires.cut(manager(), *log);
  expect_undisturbed(20s);
}

TEST_P(Reporters, ThatAHostHasLeftDoNotHurryTheVerdictOnIt) {
  add_nodes(3);
  logs[2]->pause();
  world.run_for(3s);
  logs[2]->resume();
  world.run_for(10s);
  const ProbeCount moves("manager.failover");
  for (sim::Process* lost : {logs[0], logs[1], logs[2], &host(0)}) wires.cut(manager(), *lost);
  // By then a manager that has a peer knows that the trouble is its own.
  world.run_for(4s);
  EXPECT_EQ(moves(), 0);
}

TEST_P(Reporters, OnOneMachineCountAsOne) {
  for (sim::Member* node : nodes()) cluster.add_drive(*node);
  world.run_for(10s);
  client->write(0, 1);
  for (sim::Member* node : {first, second}) node->process.kill();
  world.run_for(10s);
  EXPECT_THAT(problems(), Not(HasSubstr("cannot serve")));

  stage.process.spawn(after(2s, [this] {
    for (sim::Member* node : {first, second}) cluster.start(*node);
  }));
  EXPECT_EQ(try_open(1), nullptr);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 2)));
}

TEST_P(Reporters, ThatNoHostReachesMakeNoHostSilent) {
  client->write(0, 1);
  for (size_t i = 0; i < 3; ++i) cut_from_nodes(i);
  world.run_for(10s);
  stage.process.spawn(after(2s, [this] { wires.heal_all(); }));
  EXPECT_EQ(try_open(1), nullptr);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 2)));
}

TEST_P(Reporters, DisksMoveOnFromAHostThatLosesTheNodesAsItIsChosen) {
  add_disks(5);
  host(0).kill();
  world.run_for(700ms);
  cut_from_nodes(1);
  EXPECT_TRUE(eventually([&] { return owned(2) == 6; }));
}

TEST_P(Reporters, ACommandDoesNotWaitForAHostThatHasLostTheNodes) {
  create("e");
  cut_from_nodes(1);
  world.run_for(3s);
  pb::AttachRequest request;
  request.add_names("e");
  request.set_host("host1");
  admin::Client impatient(stage.network, cluster.manager_addresses());
  const Result<pb::Outcomes> outcome =
      world.run(stage.process, attempt(impatient.call(admin::kAttach, request)), 1min);
  EXPECT_THAT(outcome ? outcome->DebugString() : outcome.error().what(),
              HasSubstr("too few nodes hear from it"));
}

TEST_P(Reporters, DisksLeaveAHostThatRestartsWithoutTheNodes) {
  cut_from_nodes(0);
  restart(*cluster.members(sim::Role::kHost)[0]);
  EXPECT_TRUE(eventually([&] { return owned(0) == 0; }, 10s));
}

TEST_P(Reporters, DisksGoRoundAHostWhosePortIsClosed) {
  add_disks(2);
  for (int i = 0; i < 4; ++i) {
    create(fmt::format("f{}", i));
    clients.push_back(open(2, fmt::format("f{}", i)));
  }
  wires.block_new(manager(), host(1));
  host(0).kill();
  EXPECT_TRUE(eventually([&] { return owned(2) == 7; }, 10s));
  EXPECT_THAT(problems(), HasSubstr("host host1 does not take the disks"));
}

TEST_P(Reporters, ADiskMovesWithin3SecondsThoughTheChosenHostsPortIsClosed) {
  create("e");
  const auto other = open(2, "e");
  world.run_for(2s);
  wires.block_new(manager(), host(1));
  host(0).kill();
  EXPECT_TRUE(eventually([&] { return record().owner() == host(2).name(); }, 3s));
}

TEST_P(Reporters, AHostThatWasReplacedDuringAPauseStops) {
  create("e");
  open(0, "e")->say_goodbye();
  pb::DetachRequest release;
  release.add_names("e");
  admin::require_success(command(admin::kDetach, release));
  // What stops a role is otherwise a failure of the simulation.
  cluster.members(sim::Role::kHost)[0]->damaged = true;
  host(0).pause();
  sim::Process& namesake = world.process("namesake");
  namesake.spawn(run_namesake(namesake));
  world.run_for(5s);
  host(0).resume();
  world.run_for(5s);

  const std::unique_ptr<Client> late = try_open(0, given(0, "e"));
  EXPECT_EQ(late, nullptr);
  EXPECT_EQ(record("e").owner(), "");
  namesake.kill();
}

}  // namespace
}  // namespace millpond::host
