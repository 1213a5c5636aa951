// Small writes stay on the nodes that logged them, until they are an image's or fill those nodes.
#include "protocol/images/images.h"
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// With two racks there are no groups for images.
class Spreading : public testing::Test, public ClonePool {
 protected:
  static constexpr uint64_t kBytes = 32 * kMiB;

  explicit Spreading(uint64_t pool_bytes = kGiB)
      : ClonePool({.nodes = 6,
                   .hosts = 3,
                   .pool_bytes = pool_bytes,
                   .racks = 2,
                   .log_bytes = 2 * kBytes}) {}

  // Each disk on a host of its own.
  void fill(const std::vector<std::string>& disks) {
    std::vector<std::unique_ptr<Client>> clients;
    clients.reserve(disks.size());
    for (const std::string& disk : disks)
      clients.push_back(open(static_cast<int>(clients.size()), disk));
    for (uint64_t at = 0; at < kBytes; at += 32 * kKiB, world.run_for(30ms)) {
      for (const auto& client : clients) {
        ASSERT_TRUE(client->succeeds(client->send_bytes(at, piece_of(at).slice(0, 32 * kKiB))));
      }
    }
  }

  std::vector<uint64_t> written_to_pools() {
    std::vector<uint64_t> bytes;
    for (const sim::Member* node : stage.cluster.members(sim::Role::kNode)) {
      bytes.push_back(node->pool().counts().bytes_written);
    }
    return bytes;
  }
};

TEST_F(Spreading, ADiskStaysOnItsLogsNodesUntilItIsAnImage) {
  world.process(sim::Cluster::host_name(0)).uplink.speed = kGiB;
  // The others keep the nodes level, or repair would move the disk's groups.
  fill({"gold", "desk1", "desk2"});
  world.run_for(10s);
  EXPECT_LT(world.process(sim::Cluster::host_name(0)).uplink.carried(), kBytes * 23 / 10);
  EXPECT_GT(world.process(sim::Cluster::host_name(0)).uplink.carried(), kBytes * 2);
  const std::vector<uint64_t> before = written_to_pools();
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("gold@v2");
  command(admin::kCreateSnapshot, snapshot);
  pb::NameImageRequest request;
  request.set_snapshot("gold@v2");
  command(images::kName, request);
  world.run_for(1min);
  const std::vector<uint64_t> after = written_to_pools();
  int takers = 0;
  for (size_t i = 0; i < after.size(); ++i) takers += after[i] > before[i] + kBytes / 10;
  EXPECT_GE(takers, 5);
  const ProbeCount spread("cleaner.image_spread");
  world.run_for(30s);
  EXPECT_EQ(spread(), 0);
  EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
}

class SpreadingInSmallPools : public Spreading {
 protected:
  SpreadingInSmallPools() : Spreading(2 * kBytes) {}
};

TEST_F(SpreadingInSmallPools, OneDiskFillsNoPair) {
  fill({"gold"});
  const pb::ClusterStatus now = status();
  for (const auto& node : now.nodes()) EXPECT_LT(node.pool().used_bytes(), kBytes / 2);
}

}  // namespace
}  // namespace millpond::host
