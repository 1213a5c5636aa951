// A block is mended while the metadata has gone back, which gives its groups leapt versions.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class MendingUnderOldMetadata : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, MendingUnderOldMetadata, kSeeds);

TEST_P(MendingUnderOldMetadata, KeepsNoNodeFromDroppingTheGroupOnceTheNewestIsBack) {
  const auto put_back = [&](const sim::MemoryStore::Copy& copy) {
    for (sim::Member* member : cluster.members()) member->process.kill();
    cluster.store().put_back(copy);
    for (sim::Member* member : cluster.members()) restart(*member);
    world.run_for(10s);
  };
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kDiskBlocks)));
  const Bytes stored = as_stored(0, client->read_bytes(0));
  client->say_goodbye();
  detach();
  world.run_for(1min);
  const auto place_on = [&](const sim::Member* node) {
    return node->pool().peek(0, 16 * kMiB).text().find(stored.text());
  };
  const sim::Member* holder = place_on(first) == std::string::npos ? second : first;
  sim::MemoryStore::Copy old = cluster.store().save();
  create("later");
  sim::MemoryStore::Copy newest = cluster.store().save();

  put_back(old);
  const ProbeCount mended("poolstore.segment_mended");
  holder->pool().flip_bit(place_on(holder));
  world.run_for(11min);
  ASSERT_EQ(mended(), 1) << "by the scrub";
  put_back(newest);

  pb::MemberRequest drain;
  drain.set_name(holder->name());
  command(admin::kDrainNode, drain);
  world.run_for(2min);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  const auto drained = std::ranges::find(status.nodes(), holder->name(), &pb::NodeStatus::name);
  EXPECT_EQ(drained->pool().used_bytes(), 0);
}

}  // namespace
}  // namespace millpond::host
