// Open bugs of repair.
#include "node/pool/format.h"
#include "unit/host/clone_pool.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

// Block 0 is in the pools of `first` and `second`.
class KnownDriveFaults : public Site {
 protected:
  KnownDriveFaults() {
    for (uint64_t block = 0; block < 32; ++block) client->write(block, 1);
    stored = as_stored(0, client->read_bytes(0));
    world.run_for(5min);
  }

  size_t place_in(const sim::Member& node) {
    return node.pool().peek(0, 16 * kMiB).text().find(stored.text());
  }
  pb::NodeStatus row_of(const sim::Member& node) {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    return *std::ranges::find(status.nodes(), node.name(), &pb::NodeStatus::name);
  }

  Bytes stored;
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownDriveFaults, testing::Values(1));

TEST_P(KnownDriveFaults, APoolWithABadSectorInItsIndexIsUsedAgainAfterAPowerCut) {
  for (sim::Member* node : nodes()) node->process.cut_power();
  first->pool().bad_blocks = {poolstore::kFirstIndexBlock};
  for (sim::Member* node : nodes()) cluster.start(*node);
  world.run_for(5min);
  expect_to_fail("the sector is written over", first->pool().bad_blocks.empty());
}

TEST_P(KnownDriveFaults, ANodeThatCannotReadTheOnlyGoodCopyIsDrained) {
  ASSERT_NE(place_in(*first), std::string::npos);
  first->pool().flip_bit(place_in(*first));
  restart(*first);
  world.run_for(kPatience);
  restart(*second, [&] { second->pool().bad_byte = place_in(*second); });
  world.run_for(kPatience);
  pb::MemberRequest request;
  request.set_name(second->name());
  command(admin::kDrainNode, request);
  world.run_for(3min);
  expect_to_fail("it has no groups", row_of(*second).groups() == 0);
  client->write(0, 2);
  world.run_for(5min);
  EXPECT_EQ(row_of(*second).groups(), 0) << "once no disk needs the block";
}

// It would leave guests no room at all.
TEST(KnownRepairFaults, ALostRackIsRebuiltUnaidedIfTheOthersCanHoldIt) {
  ClonePool pool({.nodes = 6, .hosts = 3, .pool_bytes = 64 * kMiB, .racks = 3});
  pool.write(90 * kMiB);
  for (const char* name : {"node0", "node3"}) pool.world.process(name).cut_power();
  pool.world.run_for(2min);
  expect_to_fail("no copy is lacking", pool.becomes_whole());
}

}  // namespace
}  // namespace millpond::host
