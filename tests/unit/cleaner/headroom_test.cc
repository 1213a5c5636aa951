#include "storage/cleaner/headroom.h"

#include <gtest/gtest.h>

#include "protocol/pool/space.h"
#include "sim/world/world.h"

namespace millpond::cleaner {
namespace {

// Three nodes at the guests' limit. Group n is of the two others than node n.
class HeadroomTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = kGiB;
  static constexpr uint32_t kBlocks = 1000;

  HeadroomTest() {
    view.set_copies(2);
    for (NodeId id = 1; id <= 3; ++id) {
      pb::NodeView& node = *view.add_nodes();
      node.mutable_node()->set_id(id);
      node.set_up(true);
      node.set_pool_capacity_bytes(kCapacity);
      node.set_pool_used_bytes(pool::fill_limit(kCapacity, pool::Purpose::kDestage));
      pb::Group& group = *view.add_groups()->mutable_group();
      group.set_id(id);
      group.add_nodes(id % 3 + 1);
      group.add_nodes((id + 1) % 3 + 1);
    }
    directory.update(view);
  }
  ~HeadroomTest() override { world.shut_down(); }

  // Whether it was allowed.
  bool move(GroupId from, GroupId to) {
    const Candidate victim{.segment = {{}, from, kBlocks}, .live = kBlocks};
    if (!headroom.allows({&victim, 1})) return false;
    pb::Cleaned cleaned;
    const auto fill = [](pb::Segment& segment, GroupId group) {
      segment.set_group(group);
      segment.set_blocks(kBlocks);
    };
    fill(*cleaned.add_emptied(), from);
    fill(*cleaned.add_survivors(), to);
    headroom.note(cleaned);
    return true;
  }
  uint64_t left_to_borrow(pool::Purpose purpose) const {
    return pool::overfill_limit(kCapacity, purpose) - view.nodes(0).pool_used_bytes();
  }

  sim::World world{1};
  pb::ClusterView view;
  cluster::Directory directory;
  Headroom headroom{world.process("manager").env(), directory};
};

TEST_F(HeadroomTest, LeavesWhatTheLogsOweAndRoomForTrims) {
  EXPECT_LT(headroom.of_each_node()[1], left_to_borrow(pool::Purpose::kPage));
  view.mutable_nodes(1)->set_log_debt_bytes(kMiB);
  directory.update(view);
  EXPECT_EQ(headroom.of_each_node()[1], left_to_borrow(pool::Purpose::kDestage) - kMiB);
}

TEST_F(HeadroomTest, ADebtThatDoesNotFitStopsNoCleaning) {
  view.mutable_nodes(1)->set_log_debt_bytes(kCapacity);
  directory.update(view);
  EXPECT_GT(headroom.of_each_node()[1], left_to_borrow(pool::Purpose::kDestage));
}

TEST_F(HeadroomTest, SurvivorsThatAllGoOneWayAreStoppedBeforeAViewShowsThem) {
  uint64_t moved = 0;
  while (moved < kCapacity && move(1, 3)) moved += kBlocks * kBlockBytes;
  EXPECT_GT(moved, 0);
  EXPECT_LT(moved, left_to_borrow(pool::Purpose::kPage));
  EXPECT_TRUE(move(3, 3));
  world.run_for(3s);
  EXPECT_TRUE(move(1, 3));
}

// As when only the host is cut from node 3, which no view shows.
TEST_F(HeadroomTest, SurvivorsThatKeepGoingOneWayLeaveWhatDestageMayBorrow) {
  const uint64_t limit = pool::overfill_limit(kCapacity, pool::Purpose::kPage);
  pb::NodeView& node = *view.mutable_nodes(0);
  while (node.pool_used_bytes() <= limit && move(1, 3)) {
    node.set_pool_used_bytes(node.pool_used_bytes() + kBlocks * kBlockBytes);
    directory.update(view);
    world.run_for(3s);
  }
  EXPECT_LE(node.pool_used_bytes(), limit);
}

}  // namespace
}  // namespace millpond::cleaner
