// Disks with far more in the log than one batch takes.
#include "host/disk/destager.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class LongTails : public Site {
 protected:
  static constexpr uint32_t kRecordBlocks = 64;

  LongTails() : Site(8 * kGiB, kGiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongTails, testing::Values(1));

TEST_P(LongTails, ALongReadThatDestageKeepsOvertakingGetsItsData) {
  constexpr uint64_t kRecords = 128;
  create("long", kRecords * kRecordBlocks);
  std::unique_ptr<Client> guest = open(1, "long");
  manager().kill();
  for (uint64_t i = 0; i < kRecords; ++i) {
    ASSERT_TRUE(guest->succeeds(guest->send_write(i * kRecordBlocks, i + 1, kRecordBlocks)));
  }
  // After a takeover the whole tail is only in the log.
  sim::Member& owner = *cluster.members(sim::Role::kHost)[1];
  restart(owner);
  host(1).downlink.speed = 50 * kMiB;
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(100ms);
  guest = open(1, "long");

  const ProbeCount overtaken("disk.log_read_overtaken");
  const Bytes all = guest->read_bytes(0, kRecords * kRecordBlocks * kBlockBytes);
  for (uint64_t block = 0; block < kRecords * kRecordBlocks; ++block) {
    ASSERT_EQ(all.data()[block * kBlockBytes], block / kRecordBlocks + 1);
  }
  EXPECT_GT(overtaken(), 0);
}

TEST_P(LongTails, ATakeoverScansNoLogAndNoPool) {
  for (int i = 0; i < 128; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kRecordBlocks)));
  }
  const auto bytes_read = [&] {
    uint64_t sum = 0;
    for (const sim::Member* node : nodes()) {
      for (const sim::Drive* drive : node->files()) sum += drive->counts().bytes_read;
    }
    return sum;
  };
  snapshot("d@destaged");
  world.run_for(1min);
  client->write(0, 2);
  const uint64_t before = bytes_read();
  host(0).kill();
  EXPECT_EQ(open(1)->read(0), 2);
  EXPECT_LT(bytes_read() - before, kMiB);
}

TEST_P(LongTails, WritesPassTheUsualBoundWhileNoManagerAnswers) {
  manager().kill();
  const Bytes ones = Bytes::copy(std::vector<uint8_t>(kRecordBlocks * kBlockBytes, 1));
  for (uint64_t written = 0; written < 520 * kMiB; written += ones.size()) {
    client->write_bytes(0, ones);
  }
  client->write(0, 2);
  host(0).kill();
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(10s);
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST(LongTail, TakesAnyAmountOfLargeWritesWhileTheMetadataIsAway) {
  disk::TailMemory memory{.limit = disk::Budget(kGiB).tails};
  disk::Tail tail(memory, 0);
  log::Record record;
  record.header.kind = log::Kind::kWrite;
  record.header.length = log::kMaxRecordBytes;
  while (tail.written_bytes() < 64 * kGiB && !disk::is_full(tail, true)) {
    record.header.seq = tail.last() + 1;
    record.header.offset = tail.written_bytes();
    tail.add(record);
  }
  EXPECT_EQ(tail.written_bytes(), 64 * kGiB);
  EXPECT_TRUE(disk::is_full(tail, false));
}

}  // namespace
}  // namespace millpond::host
