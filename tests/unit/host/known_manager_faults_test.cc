// Open bugs that take a manager which is cut off. The last line of each test states what should
// hold.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownManagerFaults : public Site {
 protected:
  pb::ClusterStatus status() { return command(admin::kStatus, {}); }
  uint32_t groups_of_first() {
    const pb::ClusterStatus now = status();
    return std::ranges::find(now.nodes(), first->name(), &pb::NodeStatus::name)->groups();
  }
  // So that the copies of one can be rebuilt.
  void add_fourth_node() {
    cluster.add(sim::Role::kNode);
    world.run_for(30s);
    ASSERT_GT(groups_of_first(), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownManagerFaults, testing::Values(1));

TEST_P(KnownManagerFaults, ALoneManagerDoesNotEmptyANodeThatHostsReach) {
  add_fourth_node();
  wires.cut(manager(), first->process);
  world.run_for(3 * plan.repair_delay);
  expect_to_fail("its copies stay", groups_of_first() > 0);
}

TEST_P(KnownManagerFaults, AHostThatReachesOneNodeLosesItsDisksThoughAnotherNodeIsDown) {
  add_fourth_node();
  const std::vector<sim::Member*> all = cluster.members(sim::Role::kNode);
  first->process.kill();
  world.run_for(10s);
  client->write(0, 1);
  wires.cut(host(0), manager());
  for (const sim::Member* node : all) {
    if (node != second) wires.cut(host(0), node->process);
  }
  ASSERT_FALSE(client->succeeds(client->send_write(0, 2), 30s));
  expect_to_fail("the disk has moved", record().owner() != host(0).name());
}

}  // namespace
}  // namespace millpond::host
