// What `status` says that the pool holds, and when it will be full.
#include <cmath>

#include "protocol/admin/problems.h"
#include "protocol/images/images.h"
#include "unit/host/clone_pool.h"

namespace millpond::host {
namespace {

class GrowingPool : public ClonePool {
 public:
  GrowingPool()
      : ClonePool({.nodes = 3, .hosts = 1, .pool_bytes = 64 * kMiB, .image_bytes = 4 * kMiB}) {}

  void fill(const std::string& disk, uint64_t first, uint64_t bytes) {
    std::unique_ptr<Client> client = open(0, disk);
    for (uint64_t piece = first / kPieceBytes; piece < (first + bytes) / kPieceBytes; ++piece) {
      ASSERT_TRUE(writes_piece(*client, piece));
    }
    client.reset();
    detach(disk);
  }
  void detach(const std::string& disk) {
    pb::DetachRequest detach;
    detach.add_names(disk);
    admin::require_success(command(admin::kDetach, detach));
    world.run_for(3s);
  }
  sim::Member& manager() { return *stage.cluster.members(sim::Role::kManager).front(); }
};

auto about_mib(uint64_t mib) {
  return testing::AllOf(testing::Gt(mib * kMiB / 20 * 19), testing::Lt(mib * kMiB / 20 * 21));
}

TEST(Forecast, SplitsThePoolByWhatItIsFor) {
  GrowingPool pool;
  pb::NameImageRequest release;
  release.set_snapshot("gold@v1");
  pool.command(images::kName, release);
  pool.fill("desk0", 0, 2 * kMiB);
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("desk0@night");
  pool.command(admin::kCreateSnapshot, snapshot);
  pool.fill("desk0", 0, 8 * kMiB);
  std::unique_ptr<Client> client = pool.open(0);
  for (uint64_t piece = 0; piece < 64; ++piece) client->write(piece * kPieceBlocks, 1);
  client.reset();
  pool.detach("desk0");
  // Before the pool counts as idle, and is tidied.
  const pb::Capacity capacity = pool.status().capacity();
  EXPECT_EQ(capacity.provisioned_bytes(), 2 * kGiB);
  EXPECT_THAT(capacity.contents().image_bytes(), about_mib(4));
  EXPECT_THAT(capacity.contents().snapshot_bytes(), about_mib(2));
  EXPECT_THAT(capacity.contents().desktop_bytes(), about_mib(8));
  EXPECT_THAT(capacity.contents().garbage_bytes(), testing::Gt(kMiB / 5));
  EXPECT_THAT(capacity.contents().garbage_bytes(), testing::Lt(kMiB));
  EXPECT_NEAR(capacity.contents().compression_ratio(), 1, 0.05);
  EXPECT_TRUE(std::isinf(capacity.days_left()));
}

TEST(Forecast, OutlastsTheManagerAndIsNotMovedByAnImport) {
  GrowingPool pool;
  for (uint64_t day = 0; day < 4; ++day) {
    pool.fill("desk0", day * 2 * kMiB, 2 * kMiB);
    if (day == 2) pool.fill("gold", 0, 10 * kMiB);
    pool.world.run_for(5min);
    EXPECT_FALSE(pool.status().capacity().has_growth_bytes_per_day());
    pool.manager().process.clock_lead += 24h;
  }
  pool.manager().process.kill();
  pool.stage.cluster.start(pool.manager());
  pool.world.run_for(10s);
  const pb::ClusterStatus status = pool.status();
  EXPECT_THAT(status.capacity().growth_bytes_per_day(), about_mib(2));
  EXPECT_NEAR(status.capacity().days_left(),
              static_cast<double>(status.writable_bytes()) / (2 * kMiB), 1);
  EXPECT_TRUE(admin::has_problem(status, "pool-filling")) << status.capacity().DebugString();
}

}  // namespace
}  // namespace millpond::host
