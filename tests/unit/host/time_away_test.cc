// `node away` lasts for the time that it was given, whatever the managers' clocks show.
#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class TimeAway : public Site {
 protected:
  TimeAway() {
    cluster.add(sim::Role::kNode);  // so that the copies of one can be rebuilt
    world.run_for(30s);
  }

  bool first_has_copies() {
    const pb::ClusterStatus now = command(admin::kStatus, {});
    return std::ranges::find(now.nodes(), first->name(), &pb::NodeStatus::name)->groups() > 0;
  }
  // The manager's clock is wrong only while it takes the command.
  void stop_first_for(Duration time, Duration clock_lead) {
    ASSERT_TRUE(first_has_copies());
    pb::MemberRequest request;
    request.set_name(first->name());
    request.set_seconds(time / 1s);
    manager().clock_lead = clock_lead;
    command(admin::kExcuseNode, request);
    manager().clock_lead = 0s;
    first->process.kill();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, TimeAway, testing::Values(1));

TEST_P(TimeAway, EndsThoughAClockWasAhead) {
  stop_first_for(5s, 2h);
  world.run_for(3 * plan.repair_delay);
  EXPECT_FALSE(first_has_copies());
}

TEST_P(TimeAway, LastsThoughAClockWasBehind) {
  stop_first_for(1h, -2h);
  world.run_for(3 * plan.repair_delay);
  EXPECT_TRUE(first_has_copies());
}

TEST_P(TimeAway, CountsIfAnOlderManagerGivesItAfterAnEarlierOneHasEnded) {
  stop_first_for(1s, 0s);
  world.run_for(4s);
  const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
  pb::Node node = *std::ranges::find(all, first->name(), &pb::Node::name);
  ASSERT_EQ(node.away_seconds(), 0);
  node.set_away_until(node.away_until() + 3600);
  pb::CommitRequest change;
  change.add_puts()->set_key((meta::nodes() / node.name()).text);
  change.mutable_puts(0)->set_value(meta::encode_value(1, node));
  cluster.store().commit_now(change);
  world.run_for(3 * plan.repair_delay);
  EXPECT_TRUE(first_has_copies());
}

TEST_P(TimeAway, IsNeitherEndedNorBegunAgainByAManagersRestart) {
  stop_first_for(8min, 2h);
  world.run_for(4min + 5s);
  restart(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(3min + 50s);
  EXPECT_TRUE(first_has_copies());
  world.run_for(1min);
  EXPECT_FALSE(first_has_copies());
}

}  // namespace
}  // namespace millpond::host
