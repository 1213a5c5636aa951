// What managers say before a node is stopped or removed.
#include "manager/repair/assessment.h"

#include <gmock/gmock.h>

#include "runtime/base/units.h"

namespace millpond::repair {
namespace {

// Nodes 1 to 3, and a group on the first two.
class Parting : public testing::Test {
 protected:
  Parting() {
    view.set_copies(2);
    pb::Group& group = *view.add_groups()->mutable_group();
    group.set_id(1);
    for (NodeId id = 1; id <= 3; ++id) {
      pb::NodeView& node = *view.add_nodes();
      node.set_up(true);
      node.set_pool_capacity_bytes(kGiB);
      node.mutable_node()->set_id(id);
      node.mutable_node()->set_boot("first");
      node.mutable_node()->set_name(std::to_string(id));
      node.mutable_node()->set_domain(std::to_string(id));
      if (id == 3) continue;
      group.add_nodes(id);
      group.add_boots("first");
    }
  }

  pb::ClusterView view;
  Reports reports;
};

TEST_F(Parting, ADrainedNodeDoesNotStandInForOneThatStops) {
  EXPECT_EQ(obstacle_to_stopping({"1"}, view), "");
  view.mutable_nodes(2)->mutable_node()->set_draining(true);
  EXPECT_THAT(obstacle_to_stopping({"1"}, view), testing::HasSubstr("writes would wait"));
  EXPECT_EQ(obstacle_to_stopping({"3"}, view), "");
}

TEST_F(Parting, NoNodeStopsWhoseRoomGuestsNeed) {
  view.mutable_nodes(2)->set_pool_used_bytes(kGiB);
  EXPECT_THAT(obstacle_to_stopping({"1"}, view), testing::HasSubstr("no room"));
  EXPECT_EQ(obstacle_to_stopping({"3"}, view), "");
  view.mutable_nodes(1)->set_pool_used_bytes(kGiB);
  EXPECT_EQ(obstacle_to_stopping({"1"}, view), "") << "the pool is full with it too";
}

TEST_F(Parting, APartnerWithBadBlocksIsNoWholeCopy) {
  view.mutable_nodes(0)->set_up(false);
  EXPECT_EQ(holdings_of(1, view, reports).sole_groups, 0U);
  (*reports[2].mutable_damaged_bytes())[1] = kBlockBytes;
  EXPECT_EQ(holdings_of(1, view, reports).sole_groups, 1U);
}

}  // namespace
}  // namespace millpond::repair
