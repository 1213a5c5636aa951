// A disk keeps only so many snapshots that are not destaged.
#include <gmock/gmock.h>

#include "runtime/base/outcome.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class StuckCuts : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, StuckCuts, kSeeds);

TEST_P(StuckCuts, OneSnapshotTooManyIsRefusedWithTheReason) {
  for (const sim::Member* node : nodes()) node->pool().full = true;
  for (uint64_t block = 0; block < kDiskBlocks / 4; block += 64) {
    client->succeeds(client->send_write(block, 2, 64));
  }
  for (int i = 0; record().cuts_size() < 16; ++i) {
    ASSERT_LT(i, 20);
    snapshot(fmt::format("d@{}", i));
  }
  pb::SnapshotRequest request;
  request.set_snapshot("d@last");
  admin::Client admin(stage.network, cluster.manager_addresses());
  const auto taken = world.run(
      stage.process,
      attempt(with_timeout(stage.env, 1min, admin.call(admin::kCreateSnapshot, request))));
  ASSERT_FALSE(taken);
  EXPECT_THAT(taken.error().what(), testing::HasSubstr("cannot be destaged"));

  for (const sim::Member* node : nodes()) node->pool().full = false;
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }, 1min));
  snapshot("d@last");
  EXPECT_EQ(open(1, "d@last")->read(0), 2);
}

}  // namespace
}  // namespace millpond::host
