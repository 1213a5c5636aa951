// Open bugs. The last line of each test states what should hold, and is expected to fail.
#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class KnownFaults : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaults, testing::Values(1));

class KnownFaultsOfLargeLogs : public Site {
 protected:
  KnownFaultsOfLargeLogs() : Site(8 * kGiB, kGiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsOfLargeLogs, testing::Values(1));

// So small a host runs out of memory for entries before the tail's own bound.
TEST_P(KnownFaultsOfLargeLogs, SmallWritesGoOnWithoutTheMetadataUntilALogFills) {
  constexpr uint64_t kWrites = 600'000;
  manager().kill();
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  Client::Ticket last = 0;
  uint64_t sent = 0;
  do {
    for (int i = 0; i < 64; ++i, ++sent) last = client->send_bytes(i * kBlockBytes, sector);
  } while (client->succeeds(last) && sent < kWrites);
  const bool is_written = client->has_succeeded(last);
  ASSERT_GT(sent, 10'000);
  ASSERT_LT(sent * (kSectorBytes + 256), plan.log_bytes / 2);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  ASSERT_TRUE(client->succeeds(last, 2min));
  expect_to_fail("all is written", is_written);
}

TEST_P(KnownFaults, HedgesKeepToTheirBudgetOnAFullLink) {
  constexpr uint32_t kBlocks = 16;
  constexpr uint64_t kReads = 512;
  constexpr uint64_t kAtOnce = 32;
  create("wide", 2 * kReads * kBlocks);
  const std::unique_ptr<Client> writer = open(0, "wide");
  for (uint64_t i = 0; i < kReads; ++i) {
    ASSERT_TRUE(writer->succeeds(writer->send_write(2 * i * kBlocks, 1, kBlocks)));
  }
  snapshot("wide@s");
  world.run_for(20s);
  const std::unique_ptr<Client> reader = open(1, "wide@s");
  host(1).downlink.speed = kMiB;

  const ProbeCount hedges("pool.hedged_read");
  std::vector<Client::Ticket> reads;
  for (uint64_t i = 0; i < kReads + kAtOnce; ++i) {
    if (i >= kAtOnce) ASSERT_TRUE(reader->succeeds(reads[i - kAtOnce], 1min));
    if (i >= kReads) continue;
    // Backwards, so that nothing is fetched ahead.
    reads.push_back(reader->send_read(2 * (kReads - 1 - i) * kBlocks, kBlocks * kBlockBytes));
  }
  // A full budget holds 64, and its debt as many.
  expect_to_fail("a tenth of the reads is hedged at most", hedges() <= 128 + kReads / 10);
}

}  // namespace
}  // namespace millpond::host
