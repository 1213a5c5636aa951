// Images have a third copy, while that costs guests nothing.
#include "protocol/images/images.h"
#include "protocol/meta/keys.h"
#include "protocol/pool/image_groups.h"
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class ImagePool : public ClonePool {
 public:
  static constexpr uint64_t kImageBytes = 24 * kMiB;

  ImagePool(int nodes, int racks, uint64_t pool_bytes = 256 * kMiB, bool keeps_room = true)
      : ClonePool({.nodes = nodes,
                   .hosts = 2,
                   .pool_bytes = pool_bytes,
                   .racks = racks,
                   .image_bytes = kImageBytes,
                   .keeps_rebuild_room = keeps_room}) {}

  void release(const std::string& snapshot = "gold@v1") {
    pb::NameImageRequest request;
    request.set_snapshot(snapshot);
    command(images::kName, request);
  }
  uint32_t copies() { return status().images(0).copies(); }
  bool gets_copies(uint32_t count) {
    return eventually([&] { return copies() == count; });
  }
  // How many times the image the pools hold.
  double stored() { return static_cast<double>(status().pool().used_bytes()) / kImageBytes; }
  sim::Member& node(size_t index) { return *stage.cluster.members(sim::Role::kNode)[index]; }
  void remove_node(size_t index) {
    pb::MemberRequest request;
    request.set_name(node(index).name());
    request.set_force(true);
    command(admin::kRemoveNode, request);
  }
  bool has_image_groups() {
    return std::ranges::any_of(stage.cluster.store().records(meta::groups()),
                               &pb::Group::for_images);
  }
};

class TwoNodesLost : public testing::TestWithParam<std::pair<int, int>> {};
INSTANTIATE_TEST_SUITE_P(Pairs, TwoNodesLost,
                         testing::Values(std::pair(0, 1), std::pair(0, 2), std::pair(1, 5),
                                         std::pair(3, 4)));

TEST_P(TwoNodesLost, LeaveAnImageWholeAndItGetsThreeCopiesAgain) {
  ImagePool pool(6, 3);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  const auto [first, second] = GetParam();
  for (const int index : {first, second}) pool.node(index).process.cut_power();
  pool.expect_image(1);
  pool.world.run_for(2s);
  for (const int index : {first, second}) pool.remove_node(index);
  EXPECT_TRUE(pool.gets_copies(3)) << pool.problems();
  pool.expect_image(0);
  EXPECT_THAT(pool.command(admin::kCheck, {}).faults(), testing::IsEmpty());
}

TEST(ThirdCopy, CoversTheLayersBelowAnImageAndNoClone) {
  ImagePool pool(3, 0);
  pool.open(0, "gold")->write(0, 9);
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("gold@v2");
  pool.command(admin::kCreateSnapshot, snapshot);
  pool.release("gold@v2");
  ASSERT_TRUE(pool.gets_copies(3));
  const ProbeCount moved_out("cleaner.former_image_moved_out");
  pool.write(ImagePool::kImageBytes);
  EXPECT_NEAR(pool.stored(), 3 + 2, 0.15);
  pool.world.run_for(20s);
  EXPECT_EQ(moved_out(), 0);
  for (const int index : {0, 1}) pool.node(index).process.kill();
  pool.expect_image(1, "gold@v2");
}

TEST(ThirdCopy, NeedsAThirdFailureDomain) {
  ImagePool pool(4, 2);
  pool.release();
  pool.world.run_for(30s);
  EXPECT_EQ(pool.copies(), 2);
  EXPECT_FALSE(pool.has_image_groups());
  pool.stage.cluster.add(sim::Role::kNode, 2);
  EXPECT_TRUE(pool.gets_copies(3));
}

TEST(ThirdCopy, IsGivenUpWithTheImage) {
  ImagePool pool(4, 0);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  pb::RemoveRequest snapshot;
  snapshot.add_names("gold@v1");
  admin::require_success(pool.command(admin::kRemoveSnapshots, snapshot));
  pb::RemoveRequest disk;
  disk.add_names("desk0");
  admin::require_success(pool.command(admin::kRemoveDisks, disk));
  EXPECT_TRUE(pool.eventually([&] { return pool.stored() < 2.1; })) << pool.stored();
  pool.expect_image(1, "desk1");
}

TEST(ThirdCopy, OutlastsADrainAndAManagersRestartWithoutAnotherRewrite) {
  ImagePool pool(4, 0);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  const ProbeCount rewrites("cleaner.by_manager");
  pb::MemberRequest request;
  request.set_name(std::ranges::max(pool.status().nodes(), {}, [](const pb::NodeStatus& node) {
                     return node.pool().used_bytes();
                   }).name());
  pool.command(admin::kDrainNode, request);
  EXPECT_TRUE(pool.eventually([&] {
    EXPECT_EQ(pool.copies(), 3);
    return pool.problems().contains("is drained");
  }));
  sim::Member& manager = *pool.stage.cluster.members(sim::Role::kManager).front();
  manager.process.kill();
  pool.stage.cluster.start(manager);
  pool.world.run_for(30s);
  EXPECT_EQ(pool.copies(), 3);
  EXPECT_EQ(rewrites(), 0);
}

TEST(ThirdCopy, DoesNotHoldUpTheDrainOfTheThirdDomain) {
  ImagePool pool(3, 0);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  pb::MemberRequest request;
  request.set_name("node0");
  pool.command(admin::kDrainNode, request);
  EXPECT_TRUE(pool.eventually([&] { return pool.problems().contains("is drained"); }));
  request.set_cancel(true);
  pool.command(admin::kDrainNode, request);
  EXPECT_TRUE(pool.gets_copies(3));
}

// How many pieces a guest writes, as fast as it can, until one is refused.
uint64_t pieces_that_fit(ImagePool& pool) {
  const std::unique_ptr<Client> client = pool.open(0);
  uint64_t count = 0;
  while (writes_piece(*client, count)) ++count;
  return count;
}

TEST(ThirdCopy, TakesNoRoomFromGuestsAndReturnsWithTheRoom) {
  uint64_t usual = 0;
  {
    ImagePool plain(3, 0, 64 * kMiB);
    usual = pieces_that_fit(plain);
  }
  ImagePool pool(3, 0, 64 * kMiB);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  EXPECT_GE(pieces_that_fit(pool), usual - usual / 50);
  EXPECT_EQ(pool.copies(), 2);
  pb::RemoveRequest disk;
  disk.add_names("desk0");
  pool.world.run_for(1s);
  admin::require_success(pool.command(admin::kRemoveDisks, disk));
  EXPECT_TRUE(pool.gets_copies(3));
  pool.expect_image(1);
}

TEST(ThirdCopy, IsNotBegunInAPoolThatCouldNotKeepIt) {
  ImagePool pool(3, 0, 32 * kMiB, /*keeps_room=*/false);
  const ProbeCount moves("cleaner.image_moved_in");
  pool.release();
  pool.world.run_for(1min);
  EXPECT_EQ(moves(), 0);
  EXPECT_GE(pool.status().images(0).bytes_without_third_copy(), ImagePool::kImageBytes);
}

TEST(ThirdCopy, MakesWayForARebuild) {
  ImagePool pool(4, 0, 96 * kMiB, /*keeps_room=*/false);
  pool.release();
  ASSERT_TRUE(pool.gets_copies(3));
  pool.write(80 * kMiB);
  ASSERT_TRUE(pool.gets_copies(3));
  const auto used = [](const pb::NodeStatus& node) { return node.pool().used_bytes(); };
  pool.world.process(std::ranges::min(pool.status().nodes(), {}, used).name()).kill();
  pool.world.run_for(pool.plan.repair_delay);
  EXPECT_TRUE(pool.becomes_whole()) << pool.problems();
  EXPECT_TRUE(pool.eventually([&] { return pool.stored() < 2.05 * (24 + 80) / 24; }));
  pool.expect_contents();
}

TEST(ThirdCopy, WaitsWhileGuestsAreBusy) {
  ImagePool pool(3, 0);
  const ProbeCount moves("cleaner.image_moved_in");
  const std::unique_ptr<Client> client = pool.open(0);
  pool.release();
  for (const Duration end = pool.world.now() + 15s; pool.world.now() < end;) {
    ASSERT_TRUE(writes_piece(*client, 0));
    pool.world.run_for(20ms);
  }
  EXPECT_EQ(moves(), 0);
  EXPECT_TRUE(pool.gets_copies(3));
}

}  // namespace
}  // namespace millpond::host
