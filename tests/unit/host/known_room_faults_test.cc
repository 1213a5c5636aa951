// Open bugs. The last expectation of each test states what should hold, and is expected to fail.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownRoomFaults : public Site {
 protected:
  static constexpr uint32_t kStep = 64;

  KnownRoomFaults() : Site(32 * kMiB, 64 * kMiB) {
    create("big", 1 << 20);
    big = open(0, "big");
  }

  // Whether it gets so far.
  bool fill(uint64_t bytes = kGiB) {
    for (; filled * kBlockBytes < bytes; filled += kStep) {
      if (!big->succeeds(big->send_write(filled, 1, kStep))) return false;
    }
    return true;
  }

  std::unique_ptr<Client> big;
  uint64_t filled = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownRoomFaults, testing::Values(1));

TEST_P(KnownRoomFaults, WritesGoOnWithoutAManagerWhileLogsAndPoolsHaveRoom) {
  manager().kill();
  const bool written = fill(20 * kMiB);
  EXPECT_GT(filled * kBlockBytes, 8 * kMiB);
  expect_to_fail("all is written", written);
}

TEST_P(KnownRoomFaults, APoolThatGuestsHaveFilledRebuildsALostNode) {
  fill();
  world.run_for(30s);
  first->process.kill();
  world.run_for(plan.repair_delay + 2min);
  const uint64_t lacking = command(admin::kStatus, {}).degraded_bytes();
  expect_to_fail("no copy is lacking", lacking == 0);
}

TEST_P(KnownRoomFaults, ALargeZeroingThatIsRefusedChangesNothing) {
  ASSERT_TRUE(fill(16 * kMiB));
  snapshot("big@s");
  fill();
  // These take the zeroings' reserve.
  uint64_t block = 512;
  while (block < 4096 && big->succeeds(big->send_trim(block * kBlockBytes, 512))) ++block;
  ASSERT_FALSE(big->succeeds(big->send_trim(512, kMiB + kBlockBytes)));
  const int middle = big->read(1);
  expect_to_fail("the middle is unchanged", middle == 1);
}

TEST_P(KnownRoomFaults, ADiskOpensAfterARollbackPastASnapshotThatIsStuckInTheLog) {
  snapshot("big@early");
  world.run_for(2s);
  ASSERT_TRUE(fill(kMiB));
  for (const sim::Member* node : nodes()) node->pool().full = true;
  snapshot("big@late");
  big.reset();
  pb::SnapshotRequest request;
  request.set_snapshot("big@early");
  command(admin::kRollback, request);
  const bool opens = try_open(0, "big") != nullptr;
  expect_to_fail("the disk opens", opens);
}

class KnownTinyLogFault : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownTinyLogFault, testing::Values(2));

// Four of 24 disks send large writes. It depends on timing, so it is skipped where it would fail.
TEST_P(KnownTinyLogFault, NoWriteWaitsLongWithoutAFault) {
  struct Guest {
    std::unique_ptr<Client> disk;
    bool is_large = false;
    Client::Ticket write = 0;
    Duration since{};
  };
  std::vector<Guest> guests;
  for (size_t i = 0; i < 24; ++i) {
    create(fmt::format("t{}", i));
    guests.push_back({.disk = open(i % 3, fmt::format("t{}", i)), .is_large = i < 4});
  }
  constexpr std::array<uint32_t, 6> kSizes{1, 1, 16, 64, 256, 1024};
  Duration longest{};
  for (const Duration end = world.now() + 15s; world.now() < end; world.run_for(100ms)) {
    for (Guest& guest : guests) {
      if (guest.write != 0 && !guest.disk->has_succeeded(guest.write)) {
        longest = std::max(longest, world.now() - guest.since);
      } else if (!guest.is_large || world.random().chance(0.3)) {
        const uint32_t blocks = guest.is_large ? kSizes.at(world.random().between(0, 5)) : 4;
        guest.write = guest.disk->send_write(0, 1, blocks);
        guest.since = world.now();
      }
    }
  }
  for (Guest& guest : guests) ASSERT_TRUE(guest.disk->succeeds(guest.write, 1min));
  if (longest > 3s) GTEST_SKIP() << "expected failure: a write waited " << longest / 1ms << " ms";
}

}  // namespace
}  // namespace millpond::host
