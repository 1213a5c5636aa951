// Views show the pool of a lost node as full, so that no writer waits for its room.
#include "protocol/cluster/impairment.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class LostPools : public Site {
 protected:
  const pb::NodeView& lost() { return *hosts.at("h0").uplink->directory().node(nodes.at("n0").id); }
  bool seems_full() { return lost().pool_used_bytes() >= lost().pool_capacity_bytes(); }
};

TEST_F(LostPools, HaveTheirRoomAgainThoughTheRebuildStillWaitsForItsCommits) {
  start(1, 4, 1);
  world.run_for(10s);
  process("n0").kill();
  world.run_for(1min);
  ASSERT_FALSE(seems_full());

  store.time_for_a_commit = 300ms;
  for (const Duration began = world.now(); !seems_full(); world.run_for(10ms))
    ASSERT_LT(world.now(), began + 1min);
  start_node("n0", "n0");
  for (const Duration began = world.now(); !cluster::is_readable(lost()); world.run_for(1ms))
    ASSERT_LT(world.now(), began + 1min);
  EXPECT_FALSE(seems_full());
}

}  // namespace
}  // namespace millpond::manager
