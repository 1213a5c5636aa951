// An owner says that its destage lacks room only once that has lasted.
#include "protocol/meta/keys.h"
#include "protocol/meta/obstacle.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class PassingShortage : public Site {
 protected:
  PassingShortage() : Site(256 * kMiB, 32 * kMiB) {}

  // Its commit waits for the metadata, and then finds that its groups have changed.
  void fail_a_batch_slowly() {
    const ProbeCount conflicts{"disk.destage_conflict"};
    cluster.store().available = false;
    world.run_for(10s);
    pb::CommitRequest change;
    for (const pb::Group& group : cluster.store().records(meta::groups())) {
      pb::Entry& put = *change.add_puts();
      put.set_key((meta::groups() / group.id()).text);
      put.set_value(meta::encode_value(1, group));
    }
    cluster.store().commit_now(change);
    cluster.store().available = true;
    ASSERT_TRUE(eventually([&] { return conflicts() > 0; }));
  }
  bool is_noted_within(Duration time) {
    return eventually([&] { return meta::obstacle_of(record()).contains("full"); }, time);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, PassingShortage, kSeeds);

TEST_P(PassingShortage, DoesNotCountFromAFailureOfAnotherKind) {
  cluster.store().available = false;
  for (uint64_t block = 0; block < kDiskBlocks; block += 16)
    ASSERT_TRUE(client->succeeds(client->send_write(block, 1, 16)));
  fail_a_batch_slowly();
  fail_a_batch_slowly();
  for (sim::Member* node : nodes()) node->pool().full = node->pool().copies_on_write = true;
  EXPECT_FALSE(is_noted_within(4s));
  EXPECT_TRUE(is_noted_within(kPatience));
}

}  // namespace
}  // namespace millpond::host
