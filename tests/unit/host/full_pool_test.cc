// What goes on in a pool that refuses writes.
#include <gmock/gmock.h>

#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

constexpr int kSeedWithKeptRoom = 4;

// The disk "full" takes all the room that it can get.
class FullPool : public Site {
 protected:
  static constexpr uint64_t kBlocks = 1 << 20;
  static constexpr uint32_t kStep = 64;

  explicit FullPool(uint64_t log_bytes = 4 * kMiB)
      : Site(Pools{.bytes = 32 * kMiB, .keep_rebuild_room = GetParam() == kSeedWithKeptRoom},
             log_bytes) {
    create("full", kBlocks);
    full = open(0, "full");
  }

  void fill(uint64_t most = kBlocks) {
    while (filled < most && full->succeeds(full->send_write(filled, 1, kStep))) filled += kStep;
  }
  void fill_up() {
    // The cleaner may make a little room in any pause, so a refusal comes last.
    fill();
    for (uint64_t before = UINT64_MAX; std::exchange(before, filled) != filled;) {
      world.run_for(20s);
      fill();
    }
    ASSERT_EQ(command(admin::kStatus, {}).writable_bytes(), 0);
  }
  // Trims the second sector of every `stride`th block, and gives the first block that is refused.
  uint64_t trim_sectors(Client& disk, uint64_t stride, uint64_t end) {
    uint64_t block = 0;
    while (block < end && disk.succeeds(disk.send_trim(block * kBlockBytes + 512, 512), 3min)) {
      block += stride;
    }
    return std::min(block, end);
  }
  static bool is_trimmed(Client& disk, uint64_t block) {
    const Bytes data = disk.read_bytes(block);
    return *data.data() == 1 && data.slice(512, 512) == Bytes::zeros(512);
  }
  // It returns only once the disk's whole log is in the pool.
  void expect_detaches(const std::string& disk) {
    pb::DetachRequest request;
    request.add_names(disk);
    const pb::Outcome outcome = command(admin::kDetach, request).outcomes(0);
    EXPECT_EQ(outcome.error(), "");
  }

  std::unique_ptr<Client> full;
  uint64_t filled = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullPool, testing::Values(1));
INSTANTIATE_TEST_SUITE_P(KeptRoom, FullPool, testing::Values(kSeedWithKeptRoom));

class WhollyFullPool : public FullPool {};
INSTANTIATE_TEST_SUITE_P(Seeds, WhollyFullPool, testing::Values(1));

TEST_P(FullPool, PartsOfADisksOwnBlocksAreZeroedWithoutEnd) {
  fill_up();
  ASSERT_EQ(trim_sectors(*full, 5, filled), filled);
  EXPECT_TRUE(full->succeeds(full->send_trim(kBlockBytes + 512, 2 * kMiB), 3min));
  full.reset();
  expect_detaches("full");
  full = open(1, "full");
  for (uint64_t block = 515; block < filled; block += 35) ASSERT_TRUE(is_trimmed(*full, block));
  EXPECT_EQ(full->read(2), 0);
}

// Each stores a whole block anew. A clone's patches would be too small to use the reserve up.
TEST_P(FullPool, PartsOfSharedBlocksUseTheReserveAndNoMore) {
  fill(8192);
  snapshot("full@s");
  fill_up();
  const uint64_t refused = trim_sectors(*full, 1, 8192);
  EXPECT_GT(refused, 200);
  ASSERT_LT(refused, 8192);
  EXPECT_FALSE(is_trimmed(*full, refused));
  EXPECT_TRUE(full->succeeds(full->send_trim(refused * kBlockBytes, kBlockBytes)));
  EXPECT_TRUE(full->succeeds(full->send_trim(8192 * kBlockBytes + 512, 512)));
  full.reset();
  expect_detaches("full");
  EXPECT_TRUE(is_trimmed(*open(1, "full"), refused - 1));
}

TEST_P(FullPool, ALargeZeroingIsDoneWholeOrChangesNothing) {
  fill(4096);
  snapshot("full@s");
  ASSERT_TRUE(full->succeeds(full->send_write(300, 2, 2)));
  fill_up();
  uint64_t block = 1024;
  const auto use_up_reserve = [&] {
    while (block < 4096 && full->succeeds(full->send_trim(block * kBlockBytes + 512, 512))) ++block;
    return block < 4096;
  };
  ASSERT_TRUE(use_up_reserve());

  for (const uint32_t length : {kMiB / 2, kMiB + kBlockBytes}) {
    EXPECT_FALSE(full->succeeds(full->send_trim(512, length)));
    EXPECT_EQ(full->read(1), 1);
  }
  // Its own two blocks pay for its two ends, and only once.
  EXPECT_TRUE(full->succeeds(full->send_trim(280 * kBlockBytes + 512, kMiB)));
  EXPECT_TRUE(is_trimmed(*full, 280));
  EXPECT_EQ(full->read(300), 0);
  // Once they are destaged those ends are its own too, and could pay in their turn.
  ASSERT_TRUE(full->succeeds(full->send_trim(280 * kBlockBytes, kMiB + kBlockBytes)));
  ASSERT_TRUE(use_up_reserve());
  EXPECT_FALSE(full->succeeds(full->send_trim(270 * kBlockBytes + 512, 2 * kMiB)));
  EXPECT_EQ(full->read(271), 1);
  full.reset();
  expect_detaches("full");
}

TEST_P(WhollyFullPool, AZeroingThatFreesBlocksGoesOnWhenNoRoomComes) {
  fill_up();
  first->process.kill();
  world.run_for(plan.repair_delay + 30s);
  const ProbeCount overdrawn("disk.zeroing_overdrew");
  EXPECT_TRUE(full->succeeds(full->send_trim(512, kMiB / 2), 10min));
  EXPECT_GT(overdrawn(), 0);
  EXPECT_TRUE(is_trimmed(*full, 0));
  EXPECT_EQ(full->read(1), 0);
}

// EPERM would say that it has changed nothing.
TEST_P(FullPool, ATrimThatIsPartlyDoneIsNotDeniedByAMigration) {
  fill_up();
  allow_migration(1, "full");
  const auto visitor = open(1, "full");
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 200ms);
  const Client::Ticket trim = full->send_trim(512, kMiB);
  world.run_for(20ms);
  ASSERT_TRUE(visitor->succeeds(visitor->send_trim(2 * kMiB, kMiB)));
  ASSERT_EQ(visitor->read(1), 0);
  EXPECT_FALSE(full->succeeds(trim));
  EXPECT_FALSE(full->is_open());
}

TEST_P(WhollyFullPool, AFloodOfSmallTrimsGoesThrough) {
  fill(8192);
  snapshot("full@s");
  make_clone("full@s", "clone");
  fill_up();
  const ProbeCount unrecorded("disk.zeroed_nothing");
  auto clone = open(1, "clone");
  for (uint64_t first = 0; first < 80'000; first += 256) {
    std::vector<Client::Ticket> trims;
    for (uint64_t block = first; block < first + 256; block += 2) {
      trims.push_back(clone->send_trim(block * kBlockBytes, kBlockBytes));
    }
    for (const Client::Ticket trim : trims) ASSERT_TRUE(clone->succeeds(trim)) << first;
  }
  EXPECT_GT(unrecorded(), 30'000);
  clone.reset();
  expect_detaches("clone");
  clone = open(0, "clone");
  EXPECT_EQ(clone->read(8190), 0);
  EXPECT_EQ(clone->read(8191), 1);
}

// The two nodes that are left cannot copy until the guest has written all that it can.
TEST_P(FullPool, GuestsLeaveARebuildItsRoom) {
  fill(5120);
  world.run_for(30s);
  first->process.kill();
  first->retired = true;
  world.run_for(3s);
  wires.cut(second->process, spare->process);
  pb::MemberRequest request;
  request.set_name(first->name());
  command(admin::kRemoveNode, request);
  world.run_for(1s);
  fill();
  EXPECT_GT(command(admin::kStatus, {}).degraded_bytes(), 0);
  wires.heal_all();
  world.run_for(1min);
  EXPECT_EQ(command(admin::kStatus, {}).degraded_bytes(), 0);
}

class LongLogs : public FullPool {
 protected:
  LongLogs() : FullPool(128 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongLogs, testing::Values(1));

// Each of these writes is owed as a block, and nothing else would have them destaged for a minute.
TEST_P(LongLogs, TakeNoRoomFromGuestsInAHalfEmptyPoolThatHasLostANode) {
  fill(3072);
  full.reset();
  expect_detaches("full");
  spare->process.kill();
  std::vector<std::unique_ptr<Client>> disks;
  for (int i = 0; i < 12; ++i) {
    create(fmt::format("hot{}", i));
    disks.push_back(open(i % 3, fmt::format("hot{}", i)));
  }
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  for (int round = 0; round < 800; ++round) {
    for (const auto& disk : disks) ASSERT_NO_THROW(disk->write_bytes(0, sector)) << round;
  }
}

}  // namespace
}  // namespace millpond::host
