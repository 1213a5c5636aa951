// The plans for the groups for images, at instants that a running cluster passes too quickly.
#include <gmock/gmock.h>

#include "manager/repair/plan.h"
#include "storage/admission/room.h"

namespace millpond::repair {
namespace {

// Nodes 1 to 4. Group 1 is on the first two, and group 2 is for images.
class ThirdMembers : public testing::Test {
 protected:
  ThirdMembers() {
    view.set_copies(2);
    for (NodeId id = 1; id <= 4; ++id) {
      view.add_nodes()->set_up(true);
      node(id).set_pool_capacity_bytes(kGiB);
      pb::Node& record = *node(id).mutable_node();
      record.set_id(id);
      record.set_boot("first");
      *record.mutable_name() = *record.mutable_domain() = std::to_string(id);
    }
    add_group({1, 2});
  }

  pb::NodeView& node(NodeId id) { return *view.mutable_nodes(static_cast<int>(id) - 1); }
  pb::Group& add_group(std::initializer_list<NodeId> members) {
    pb::Group& group = *view.add_groups()->mutable_group();
    group.set_id(view.groups_size());
    group.set_for_images(group.id() == 2);
    for (const NodeId id : members) {
      group.add_nodes(id);
      group.add_boots("first");
    }
    return group;
  }
  // Of group 2, once the plan has been carried out.
  std::vector<NodeId> planned_members(const std::set<NodeId>& lost = {}) {
    for (const NodeId id : lost) node(id).set_up(false);
    Picture picture(view, {}, lost);
    picture.wants_third_copies = true;
    GroupState group = picture.groups[1];
    for (const Change& change : make_plan(picture, false).changes) {
      if (change.record.id() == 2) group.record = change.record;
    }
    return group.final_nodes();
  }
  void fill_pools() {
    for (pb::NodeView& each : *view.mutable_nodes()) each.set_pool_used_bytes(kGiB);
  }

  pb::ClusterView view;
};

TEST_F(ThirdMembers, StayWhileAnotherIsAwayOrUncompared) {
  add_group({2, 3, 4});
  node(3).mutable_node()->set_boot("second");
  EXPECT_THAT(planned_members({4}), testing::ElementsAre(2, 3, 4));
  node(3).mutable_node()->set_boot("first");
  node(3).set_up(false);
  EXPECT_THAT(planned_members({4}), testing::ElementsAre(2, 3, 4));
  node(3).set_up(true);
  EXPECT_THAT(planned_members({4}), testing::ElementsAre(2, 3));
}

TEST_F(ThirdMembers, AreNotCopiedWhileASecondCopyIsMissing) {
  pb::Group& group = add_group({2, 3});
  EXPECT_THAT(planned_members(), testing::ElementsAre(2, 3, 4));
  EXPECT_THAT(planned_members({1}), testing::ElementsAre(2, 3));
  group.set_closed(true);
  group.add_joining(4);
  EXPECT_THAT(planned_members({1}), testing::ElementsAre(2, 3));
}

TEST_F(ThirdMembers, GoBeforeAnyWriteIsRefused) {
  pb::Group& group = add_group({2, 3, 4});
  fill_pools();
  node(4).mutable_node()->set_boot("second");
  EXPECT_FALSE(admission::is_full(view));
  EXPECT_THAT(planned_members(), testing::ElementsAre(2, 3));
  group.mutable_nodes()->RemoveLast();
  EXPECT_TRUE(admission::is_full(view));
}

}  // namespace
}  // namespace millpond::repair
