// One sector that cannot be read holds up neither its pool nor a drain, and is not given up
// unasked.
#include <gmock/gmock.h>

#include "node/pool/format.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

// Block 0 is in the pools of `first` and `second`.
class BadSectors : public Site {
 protected:
  BadSectors() {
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

  void drain_the_only_good_copy() {
    ASSERT_NE(place_in(*first), std::string::npos);
    first->pool().flip_bit(place_in(*first));
    restart(*first);
    world.run_for(kPatience);
    restart(*second, [&] { second->pool().bad_byte = place_in(*second); });
    world.run_for(kPatience);
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    const NodeId id = std::ranges::find(all, second->name(), &pb::Node::name)->id();
    drained.set_name(second->name());
    command(admin::kDrainNode, drained);
    world.run_for(3min);
    for (const pb::Group& group : cluster.store().records(meta::groups())) {
      ASSERT_THAT(group.nodes(), testing::Not(testing::Contains(id)));
      ASSERT_THAT(group.joining(), testing::Not(testing::Contains(id)));
    }
    EXPECT_GT(row_of(*second).groups(), 0);
    EXPECT_THAT(command(admin::kStatus, {}).DebugString(),
                testing::HasSubstr(second->name() + " is not yet drained"));
  }
  void expect_removal() {
    world.run_for(5min);
    EXPECT_EQ(row_of(*second).groups(), 0);
    command(admin::kRemoveNode, drained);
    second->process.kill();
    EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  }
  void spoil_index_in_a_power_cut(const std::function<void()>& meanwhile = [] {}) {
    for (sim::Member* node : nodes()) node->process.cut_power();
    meanwhile();
    first->pool().bad_blocks = {poolstore::index_block(0, 0), poolstore::index_block(0, 1)};
    for (sim::Member* node : nodes()) cluster.start(*node);
    world.run_for(5min);
  }

  Bytes stored;
  pb::MemberRequest drained;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BadSectors, kSeeds);

TEST_P(BadSectors, APoolWithOneInItsIndexIsUsedAgainAfterAPowerCut) {
  spoil_index_in_a_power_cut();
  EXPECT_TRUE(first->pool().bad_blocks.empty());
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(BadSectors, OneInTheIndexIsKeptIfItMayHideWhatAnOldPartnerLacks) {
  const auto old = second->pool().save();
  for (uint64_t block = 0; block < 32; ++block) client->write(block, 2);
  world.run_for(5min);
  spoil_index_in_a_power_cut([&] { second->pool().restore(old); });
  ASSERT_EQ(first->pool().bad_blocks.size(), 2);
  first->pool().bad_blocks.clear();
  world.run_for(5min);
  client.reset();
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(BadSectors, ANodeThatCannotReadTheOnlyGoodCopyIsDrainedOfTheRest) {
  drain_the_only_good_copy();
  const Result<pb::AdminDone> removed = try_command(admin::kRemoveNode, drained);
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().what(), testing::HasSubstr("no other node has"));
  client->write(0, 2);
  expect_removal();
}

TEST_P(BadSectors, ADrainedNodeGivesTheBlockOnceItCanReadIt) {
  drain_the_only_good_copy();
  second->pool().bad_byte = UINT64_MAX;
  expect_removal();
  client.reset();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(BadSectors, AReadOfTheBlockFailsInTimeAfterTheDrain) {
  drain_the_only_good_copy();
  client.reset();
  client = open(1);
  EXPECT_EQ(client->read(31), 1);
  const Duration began = world.now();
  EXPECT_FALSE(client->succeeds(client->send_read(0), 2min));
  EXPECT_LT(world.now() - began, 90s);
}

}  // namespace
}  // namespace millpond::host
