// Which nodes count in the use and the capacity that `status` gives for the whole cluster.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

// A fourth node, and some data that has been destaged.
class SpaceTotals : public Site {
 protected:
  SpaceTotals() {
    cluster.add(sim::Role::kNode);
    world.run_for(5s);
    for (uint64_t block = 0; block < kDiskBlocks; block += 32) {
      EXPECT_TRUE(client->succeeds(client->send_write(block, 1, 32)));
    }
    client.reset();
    detach();
    world.run_for(10s);
    before = command(admin::kStatus, {});
  }

  void expect_three_nodes() {
    world.run_for(plan.repair_delay + 30s);
    const pb::ClusterStatus after = command(admin::kStatus, {});
    EXPECT_EQ(after.degraded_bytes(), 0);
    EXPECT_EQ(after.pool().used_bytes(), before.pool().used_bytes());
    EXPECT_EQ(after.pool().capacity_bytes(), before.pool().capacity_bytes() / 3 * 2);
    EXPECT_EQ(after.kept_back_bytes(), before.pool().capacity_bytes() / 3);
    EXPECT_EQ(after.log().capacity_bytes(), before.log().capacity_bytes() / 4 * 3);
    EXPECT_EQ(after.unsettled_bytes(), 0);
  }

  pb::ClusterStatus before;
};
INSTANTIATE_TEST_SUITE_P(Seeds, SpaceTotals, testing::Values(1));

TEST_P(SpaceTotals, LeaveOutADeadNode) {
  first->process.kill();
  expect_three_nodes();
}

TEST_P(SpaceTotals, LeaveOutAFailedDrive) {
  first->damaged = true;
  first->pool().write_error_rate = 1;
  expect_three_nodes();
}

TEST_P(SpaceTotals, LeaveOutTheRoomOnADrainedNode) {
  pb::MemberRequest request;
  request.set_name(first->name());
  command(admin::kDrainNode, request);
  expect_three_nodes();
}

}  // namespace
}  // namespace millpond::host
