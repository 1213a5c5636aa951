// When a host leaves a member of its log set, and what that costs its disks.
#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include "protocol/cluster/figures.h"
#include "protocol/cluster/outage.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class LogSets : public Site {
 protected:
  LogSets() {
    for (int i = 0; i < 3; ++i) cluster.add(sim::Role::kNode);
    world.run_for(cluster::kOutageLasts + 5s);
    before_ = epoch_changes();
  }

  NodeId id_of(const sim::Member* node) {
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    return std::ranges::find(all, node->name(), &pb::Node::name)->id();
  }
  std::vector<NodeId> members() {
    std::vector<NodeId> ids;
    const pb::Disk disk = record();
    for (const pb::Member& member : disk.epochs().rbegin()->members()) ids.push_back(member.node());
    return ids;
  }
  std::vector<NodeId> dealt() {
    const pb::Assignment assignment =
        cluster.store().records(meta::Prefix<pb::Assignment>{"deal"}).at(0);
    return {assignment.hands(0).logs().begin(), assignment.hands(0).logs().end()};
  }
  // One for each epoch that the host has replaced, by its metrics.
  std::vector<std::string> reasons() {
    std::vector<std::string> all;
    for (const auto& [reason, count] : epoch_changes()) {
      all.insert(all.end(), count - before_[reason], reason);
    }
    return all;
  }
  std::string problems() {
    std::string all;
    for (const pb::Problem& each : command(admin::kStatus, {}).problems()) all += each.what() + ";";
    return all;
  }
  void freeze(sim::Member* node, Duration time) {
    node->process.pause();
    world.run_for(time);
    node->process.resume();
  }

 private:
  std::map<std::string, uint64_t> epoch_changes() {
    rpc::Caller& caller = stage.network.peer(cluster.store().records(meta::hosts())[0].address());
    const pb::Figures figures = world.run(stage.process, caller.call(cluster::kFigures, {}, 1s));
    std::map<std::string, uint64_t> counts;
    for (const pb::EpochChanges& each : figures.host().epoch_changes()) {
      counts[each.reason()] = each.count();
    }
    return counts;
  }

  std::map<std::string, uint64_t> before_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LogSets, kSeeds);

TEST_P(LogSets, ADeathARebuildAndAReturnCostOneEpoch) {
  client->write(0, 1);
  first->process.kill();
  world.run_for(plan.repair_delay + 20s);
  cluster.start(*first);
  world.run_for(1min);
  EXPECT_THAT(reasons(), ElementsAre("down"));
  EXPECT_THAT(members(), Not(Contains(id_of(first))));
  EXPECT_EQ(members(), dealt());
}

TEST_P(LogSets, ASilenceThatNoManagerNoticesCostsNone) {
  freeze(first, 1150ms);
  world.run_for(20s);
  EXPECT_THAT(reasons(), IsEmpty());
}

TEST_P(LogSets, AQuickRestartCostsOneEpochAndKeepsTheMember) {
  const std::vector<NodeId> usual = members();
  restart(*first);
  world.run_for(20s);
  EXPECT_THAT(reasons(), ElementsAre("restarted"));
  EXPECT_EQ(members(), usual);
}

TEST_P(LogSets, ANodeThatFlapsCostsOneEpochAndIsNamed) {
  for (int i = 0; i < 8; ++i) {
    freeze(first, 2500ms);
    client->write(0, i);
    world.run_for(3s);
    if (i == 0) EXPECT_THAT(problems(), Not(HasSubstr("flapping")));
  }
  world.run_for(1min);
  EXPECT_THAT(reasons(), ElementsAre("down"));
  EXPECT_THAT(problems(), HasSubstr(fmt::format("node {} is flapping", first->name())));
}

TEST_P(LogSets, ANodeThatKeepsRestartingIsLeft) {
  for (int i = 0; i < 8; ++i, world.run_for(2s)) restart(*first);
  EXPECT_THAT(reasons(), testing::SizeIs(testing::Le(4)));
  EXPECT_THAT(members(), Not(Contains(id_of(first))));
}

TEST_P(LogSets, AHostThatAloneMissesAMemberChoosesAnotherAndKeepsIt) {
  wires.cut(host(0), first->process);
  world.run_for(15s);
  wires.heal_all();
  world.run_for(1min);
  EXPECT_THAT(reasons(), ElementsAre("silent"));
  EXPECT_EQ(members(), dealt());
}

TEST_P(LogSets, AHostWithTooFewMembersWaitsForNoAssignment) {
  wires.cut(host(0), first->process);
  wires.cut(host(0), second->process);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 1), 1500ms));
  EXPECT_THAT(reasons(), ElementsAre("too_few"));
}

TEST_P(LogSets, TheFirstNodesBackAfterAnOutageDoNotKeepTheHost) {
  const std::vector<NodeId> usual = members();
  for (sim::Member* node : cluster.members(sim::Role::kNode)) node->process.kill();
  world.run_for(5s);
  for (sim::Member* node : cluster.members(sim::Role::kNode)) {
    if (!absl::c_linear_search(nodes(), node)) cluster.start(*node);
  }
  client->write(0, 1);
  world.run_for(10s);
  for (sim::Member* node : nodes()) cluster.start(*node);
  world.run_for(1min);
  EXPECT_EQ(members(), usual);
}

TEST_P(LogSets, ANewSpareIsANewEpochAndNeedsNoDestage) {
  client->write(0, 1);
  spare->process.kill();
  world.run_for(30s);
  EXPECT_THAT(members(), Not(Contains(id_of(spare))));
  EXPECT_EQ(record().epochs_size(), 2);
  EXPECT_EQ(record().destaged(), 0);
  EXPECT_THAT(problems(), Not(HasSubstr("recent writes")));

  // Both writes still outlast the host and any one node.
  delay_writes(second->log(), 1h);
  client->write(1, 2);
  host(0).kill();
  second->process.kill();
  const auto taken = open(1);
  EXPECT_EQ(taken->read(0), 1);
  EXPECT_EQ(taken->read(1), 2);
}

// The first choice was sent the record, and may yet store it or not.
TEST_P(LogSets, ARecordThatTheSpareAcknowledgedIsDestagedWhenItGoes) {
  client->write(0, 1);
  delay_writes(first->log(), 300ms);
  client->write(1, 2);
  delay_writes(first->log(), 1ms);
  spare->process.kill();
  EXPECT_TRUE(eventually([&] { return record().destaged() == 2; }, 5s));
}

TEST_P(LogSets, ARecordThatOneChangeSparedIsDestagedAfterTheNext) {
  client->write(0, 1);
  spare->process.kill();
  world.run_for(5s);
  ASSERT_EQ(record().destaged(), 0);
  restart(*second);
  EXPECT_TRUE(eventually([&] { return record().destaged() == 1; }, 5s));
}

}  // namespace
}  // namespace millpond::host
