// Whether a lost node's copies fit into the others, in clusters of more than a few nodes.
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

TEST(GroupSize, ANodeOfAHalfEmptyPoolOfClonesIsRebuiltByManyOthers) {
  ClonePool pool({.nodes = 16, .hosts = 8, .pool_bytes = 48 * kMiB});
  const ProbeCount split("cleaner.group_split");
  const ProbeCount scattered("poolstore.scattered");
  pool.write(210 * kMiB);
  EXPECT_GT(scattered(), 100);
  EXPECT_FALSE(pool.warns());
  const pb::ClusterStatus before = pool.status();
  pool.kill_fullest_node();
  ASSERT_TRUE(pool.becomes_whole()) << pool.problems();
  const pb::ClusterStatus after = pool.status();
  int takers = 0;
  for (int i = 0; i < after.nodes_size(); ++i) {
    takers += after.nodes(i).pool().used_bytes() > before.nodes(i).pool().used_bytes() + kMiB;
  }
  EXPECT_GE(takers, 5);
  EXPECT_EQ(split(), 0);
  pool.expect_contents();
}

TEST(GroupSize, CopyingBeginsAsSoonAsTheMovesAreCommitted) {
  ClonePool pool({.nodes = 4, .hosts = 2, .pool_bytes = 128 * kMiB});
  pool.write(8 * kMiB);
  const ProbeCount started("repair.move_started");
  const ProbeCount copied("poolstore.segment_copied");
  pool.kill_fullest_node();
  const auto time_until = [&](const ProbeCount& count) {
    const Duration began = pool.world.now();
    while (count() == 0 && pool.world.now() < began + kPatience) pool.world.run_for(10ms);
    return pool.world.now() - began;
  };
  ASSERT_EQ(started(), 0);
  ASSERT_LT(time_until(started), kPatience);
  EXPECT_LT(time_until(copied), 500ms);
}

// To 71% of what guests may fill, where the manual allows 75%.
TEST(GroupSize, FourNodesMayBeFilledToNearlyThreeQuarters) {
  ClonePool pool({.nodes = 4, .hosts = 2, .pool_bytes = 128 * kMiB, .keeps_rebuild_room = false});
  pool.write(158 * kMiB);
  pool.kill_fullest_node();
  ASSERT_TRUE(pool.becomes_whole()) << pool.problems();
  pool.expect_contents();
}

// Two large nodes have four groups, each larger than any of the nodes that come later.
class LargeGroups : public testing::Test, protected ClonePool {
 protected:
  LargeGroups() : ClonePool({.nodes = 2, .hosts = 2, .pool_bytes = 512 * kMiB}) {
    write(120 * kMiB);
  }
  void add_small_nodes() { add_nodes(12, 24 * kMiB); }
};

TEST_F(LargeGroups, AreWarnedOfAndSplit) {
  const ProbeCount split("cleaner.group_split");
  // So one disk's segments are moved by its owner, and the other's by the manager.
  const std::unique_ptr<Client> client = open(0);
  add_small_nodes();
  ASSERT_TRUE(eventually([this] { return warns(); }));
  ASSERT_TRUE(eventually([this] { return !warns(); }));
  world.run_for(1min);
  const auto orders = split();
  EXPECT_GT(orders, 0);
  world.run_for(1min);
  EXPECT_EQ(split(), orders);
  kill_fullest_node();
  ASSERT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

TEST_F(LargeGroups, AreRebuiltThoughAMemberIsLostAlready) {
  kill_fullest_node();
  add_small_nodes();
  ASSERT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

TEST(GroupSize, AMachinesDrivesAreLostTogether) {
  ClonePool pool(
      {.nodes = 3, .hosts = 3, .pool_bytes = 48 * kMiB, .drives = 3, .keeps_rebuild_room = false});
  pool.write(80 * kMiB);
  EXPECT_FALSE(pool.warns());
  pool.write(132 * kMiB);
  EXPECT_TRUE(pool.eventually([&] { return pool.warns(); })) << pool.problems();
  pool.kill_fullest_node();
  EXPECT_FALSE(pool.becomes_whole());
  EXPECT_THAT(pool.problems(), testing::HasSubstr("no other node has room"));
}

}  // namespace
}  // namespace millpond::host
