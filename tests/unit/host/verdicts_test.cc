// What a manager concludes about hosts and nodes that it hears only in part, or late.
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Verdicts : public Site {
 protected:
  void grow_by(int nodes) {
    while (nodes-- > 0) cluster.add(sim::Role::kNode);
    world.run_for(30s);
  }
  uint32_t groups_of(const sim::Member* node) {
    const pb::ClusterStatus now = command(admin::kStatus, {});
    return std::ranges::find(now.nodes(), node->name(), &pb::NodeStatus::name)->groups();
  }
  void cut_first_of_four_from_the_manager() {
    grow_by(1);
    ASSERT_GT(groups_of(first), 0);
    wires.cut(manager(), first->process);
    world.run_for(3 * plan.repair_delay);
  }
  bool moves_within(Duration time) {
    return eventually([&] { return record().owner() != host(0).name(); }, time);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Verdicts, kSeeds);

TEST_P(Verdicts, ADiskServesWithin3SecondsThoughOneNodeStillHearsItsHost) {
  for (sim::Process* other : {&manager(), &first->process, &second->process}) {
    wires.cut(host(0), *other);
  }
  const Duration began = world.now();
  EXPECT_TRUE(moves_within(3s));
  open(record().owner() == host(1).name() ? 1 : 2)->write(0, 2);
  EXPECT_LT(world.now() - began, 3s);
}

TEST_P(Verdicts, AHostThatReachesOneNodeLosesItsDisksThoughAnotherNodeIsDown) {
  grow_by(1);
  first->process.kill();
  world.run_for(10s);
  client->write(0, 1);
  wires.cut(host(0), manager());
  for (const sim::Member* node : cluster.members(sim::Role::kNode)) {
    if (node != second) wires.cut(host(0), node->process);
  }
  ASSERT_FALSE(client->succeeds(client->send_write(0, 2), 30s));
  EXPECT_NE(record().owner(), host(0).name());
}

TEST_P(Verdicts, AHostThatReachesEnoughLogsKeepsItsDisksWithoutAManager) {
  wires.cut(host(0), manager());
  first->process.kill();
  EXPECT_FALSE(moves_within(10s));
  client->write(0, 1);
}

TEST_P(Verdicts, AManagerThatIsFarBehindWithAHostAndItsLogsLeavesItsDisks) {
  grow_by(3);
  const pb::Epoch epoch = *record().epochs().rbegin();
  for (const pb::Node& node : cluster.store().records(meta::nodes())) {
    if (std::ranges::count(epoch.members(), node.id(), &pb::Member::node) == 0) continue;
    wires.cut_one_way(world.process(node.name()), manager());
  }
  wires.cut_one_way(host(0), manager());
  const ProbeCount moves("manager.failover");
  world.run_for(20s);
  EXPECT_EQ(moves(), 0);
  client->write(0, 1);
}

TEST_P(Verdicts, LogsThatDiedEarlierDoNotKeepADeadHostsDisks) {
  grow_by(3);
  std::set<std::string> dead;
  for (int deaths = 0; deaths < 2; ++deaths) {
    const NodeId log = record().epochs().rbegin()->members(0).node();
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    const std::string name = std::ranges::find(all, log, &pb::Node::id)->name();
    world.process(name).kill();
    dead.insert(name);
    world.run_for(1min);
  }
  host(0).kill();
  for (sim::Member* node : cluster.members(sim::Role::kNode)) node->process.kill();
  for (sim::Member* node : cluster.members(sim::Role::kNode)) {
    if (!dead.contains(node->name())) restart(*node);
  }
  EXPECT_TRUE(moves_within(40s));
}

TEST_P(Verdicts, ALoneManagerDoesNotEmptyANodeThatHostsReach) {
  cut_first_of_four_from_the_manager();
  EXPECT_GT(groups_of(first), 0);
  client->write(0, 1);
  snapshot("d@1");
}

TEST_P(Verdicts, ANodeThatOnlyHostsReachIsRebuiltOnceItsDriveFails) {
  cut_first_of_four_from_the_manager();
  first->damaged = true;
  first->pool().write_error_rate = 1;
  world.run_for(1min);
  EXPECT_EQ(groups_of(first), 0);
}

// It hears nothing for a while, and then works off one connection after another.
TEST_P(Verdicts, AManagerThatFallsBehindUnevenlyMovesNoDisk) {
  grow_by(3);
  const ProbeCount moves("manager.failover");
  for (int round = 0; round < 10; ++round) {
    for (const sim::Member* each : cluster.members()) {
      if (each->role == sim::Role::kManager) continue;
      const Duration from = world.random().between(0s, 2s);
      const Duration until = from + world.random().between(0s, 8s);
      stage.process.spawn(after(from, [=, this] { wires.cut_one_way(each->process, manager()); }));
      stage.process.spawn(
          after(until, [=, this] { wires.heal_one_way(each->process, manager()); }));
    }
    world.run_for(10s);
  }
  EXPECT_EQ(moves(), 0);
}

}  // namespace
}  // namespace millpond::host
