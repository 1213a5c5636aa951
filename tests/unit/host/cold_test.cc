// Recompression among the real roles.
#include "protocol/admin/tenants.h"
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// Host 0 serves desk0, which has text in a snapshot and more in its own layer.
class ColdPool : public ClonePool {
 public:
  static constexpr uint64_t kPieces = 16;
  static constexpr Duration kAge = 30s;

  ColdPool() : ClonePool({.nodes = 3, .hosts = 2, .pool_bytes = 64 * kMiB, .cold_after = kAge}) {
    for (uint64_t piece = 0; piece < 2 * kPieces; ++piece) {
      client->write_bytes(piece * kPieceBytes, text_of(piece));
      if (piece != kPieces - 1) continue;
      pb::SnapshotRequest snapshot;
      snapshot.set_snapshot("desk0@night");
      command(admin::kCreateSnapshot, snapshot);
    }
  }

  static Bytes text_of(uint64_t piece) {
    sim::Random random(piece);
    std::string text;
    while (text.size() < kPieceBytes) text += fmt::format("invoice {} ", random() % 100000);
    return Bytes::copy(text).slice(0, kPieceBytes);
  }
  void expect_text() {
    const auto night = open(1, "desk0@night");
    for (uint64_t piece = 0; piece < 2 * kPieces; ++piece) {
      EXPECT_TRUE(client->read_bytes(piece * kPieceBlocks, kPieceBytes) == text_of(piece));
      if (piece >= kPieces) continue;
      EXPECT_TRUE(night->read_bytes(piece * kPieceBlocks, kPieceBytes) == text_of(piece));
    }
    EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  }

  const ProbeCount frozen{"cleaner.recompressed_frozen"};
  const ProbeCount writable{"cleaner.recompressed_writable"};
  std::unique_ptr<Client> client = open(0);
};

TEST(ColdData, OfARunningDiskAndItsSnapshotShrinks) {
  ColdPool pool;
  pool.world.run_for(5min);
  EXPECT_GT(pool.frozen(), 0);
  EXPECT_GT(pool.writable(), 0);
  // LZ4 leaves this text over half of its size.
  EXPECT_LT(pool.status().pool().used_bytes(), 2 * (2 * ColdPool::kPieces * kPieceBytes) * 3 / 10);
  pool.expect_text();
}

TEST(ColdData, OfATenantsCloneIsReadWithTheSameKeys) {
  ColdPool pool;
  pool.world.run_for(5min);
  pb::TenantRequest tenant;
  tenant.set_name("acme");
  pool.command(admin::kCreateTenant, tenant);
  pb::CreateDiskRequest disk;
  disk.set_name("acme:d");
  disk.set_size(kGiB);
  pool.command(admin::kCreateDisk, disk);
  pool.open(1, "acme:d")->write_bytes(0, ColdPool::text_of(0));
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("acme:d@s");
  pool.command(admin::kCreateSnapshot, snapshot);
  pb::CloneRequest clone;
  clone.set_snapshot("acme:d@s");
  clone.set_name("acme:e");
  pool.command(admin::kClone, clone);
  const auto before = pool.frozen();
  pool.world.run_for(5min);
  EXPECT_EQ(pool.frozen(), before + 1);
  EXPECT_TRUE(pool.open(0, "acme:e")->read_bytes(0, kPieceBytes) == ColdPool::text_of(0));
}

TEST(ColdData, StaysWhileACopyIsAway) {
  ColdPool pool;
  pool.plan.repair_delay = 1h;
  sim::Member& manager = *pool.stage.cluster.members(sim::Role::kManager)[0];
  manager.process.kill();
  pool.stage.cluster.start(manager);
  pool.world.run_for(10s);
  sim::Member& node = *pool.stage.cluster.members(sim::Role::kNode)[0];
  node.process.kill();
  pool.world.run_for(3 * ColdPool::kAge);
  EXPECT_EQ(pool.frozen() + pool.writable(), 0);
}

}  // namespace
}  // namespace millpond::host
