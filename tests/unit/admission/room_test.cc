#include "storage/admission/room.h"

#include <gtest/gtest.h>

namespace millpond::admission {
namespace {

class RoomTest : public testing::Test {
 protected:
  RoomTest() { view.set_copies(2); }

  // In a failure domain of its own.
  pb::NodeView& add(uint64_t used, uint64_t capacity = kGiB) {
    pb::NodeView& node = *view.add_nodes();
    node.mutable_node()->set_id(view.nodes_size());
    node.mutable_node()->set_name(std::to_string(view.nodes_size()));
    node.mutable_node()->set_domain(node.node().name());
    node.set_up(true);
    node.set_pool_capacity_bytes(capacity);
    node.set_pool_used_bytes(used);
    return node;
  }

  pb::ClusterView view;
};

TEST_F(RoomTest, DrainedNodesNeitherAddNorTakeAny) {
  for (int i = 0; i < 3; ++i) add(900 * kMiB);
  const std::optional<int64_t> before = pool_slack(view);
  for (int i = 0; i < 2; ++i) add(0, kTiB).mutable_node()->set_draining(true);
  EXPECT_EQ(pool_slack(view), before);
}

TEST_F(RoomTest, ALargeNodeAddsRoomToSmallOnes) {
  for (int i = 0; i < 3; ++i) add(512 * kMiB);
  const std::optional<int64_t> before = pool_slack(view);
  add(0, kTiB);
  EXPECT_GT(pool_slack(view), before);
}

TEST_F(RoomTest, ADrainingNodeCountsWhileWritesNeedItAndAGroupHasIt) {
  add(0);
  add(0).mutable_node()->set_draining(true);
  EXPECT_EQ(pool_slack(view), std::nullopt);
  view.add_groups()->mutable_group()->add_nodes(2);
  EXPECT_GT(pool_slack(view), 0);
}

TEST_F(RoomTest, NodesOutOfReachHaveNoneAndAreAwaitedUntilTheyAreGivenUp) {
  for (int i = 0; i < 3; ++i) add(kGiB);
  add(0).set_impairment(pb::UNREACHABLE);
  add(0).set_impairment(pb::STALLED);
  EXPECT_LT(pool_slack(view), 0);
  EXPECT_FALSE(is_full(view));
  view.mutable_nodes(3)->set_pool_used_bytes(kGiB);
  EXPECT_FALSE(is_full(view));
  view.mutable_nodes(4)->set_pool_used_bytes(kGiB);
  EXPECT_TRUE(is_full(view));
}

TEST_F(RoomTest, AnAbsentNodeOfUnknownSizeIsAwaitedToo) {
  add(0);
  add(kGiB);
  add(0, 0).set_up(false);
  EXPECT_FALSE(is_full(view));
  view.mutable_nodes(2)->set_pool_used_bytes(1);
  EXPECT_TRUE(is_full(view));
}

TEST_F(RoomTest, ARunningNodeWhoseFileSystemGivesItNothingIsNotAwaited) {
  add(kGiB);
  add(kGiB);
  add(0, 0).set_impairment(pb::UNWRITABLE);
  EXPECT_TRUE(is_full(view));
}

TEST_F(RoomTest, TheWorstStopNeedNotBeInTheRoomiestFailureDomain) {
  for (int i = 0; i < 5; ++i) add(0).mutable_node()->set_domain("rack");
  add(512 * kMiB);
  add(kGiB);
  EXPECT_GT(pool_slack(view), 0);
  EXPECT_LT(slack_after_a_stop(view), 0);
  add(0);
  EXPECT_GT(slack_after_a_stop(view), 0);
}

}  // namespace
}  // namespace millpond::admission
