// Open bugs. The last line of each test states what should hold, and is expected to fail.
#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class KnownFaults : public Site {
 protected:
  void limit(uint64_t operations_per_second) {
    pb::LimitsRequest request;
    request.set_name("d");
    request.set_operations_per_second(operations_per_second);
    command(admin::kSetLimits, request);
  }
  // A write is spoilt in the host's memory while a limit holds it back. Gives whether that does no
  // harm: the write fails, or its bytes are the right ones.
  bool survives_a_flip_in_a_write_of(uint32_t blocks, bool goes_straight) {
    limit(20);
    Client::Ticket before = 0;
    for (int i = 0; i < 60; ++i) before = client->send_write(0, 1, blocks);
    Bytes received;
    const std::string sent(blocks * kBlockBytes, 'x');
    host(0).on_received = [&](const Bytes& bytes) {
      if (received.empty() && bytes.text().contains(sent.substr(0, kBlockBytes))) received = bytes;
    };
    const Client::Ticket write = client->send_bytes(512 * kBlockBytes, Bytes::copy(sent));
    EXPECT_TRUE(client->succeeds(before));
    host(0).on_received = nullptr;
    if (received.empty() || client->has_succeeded(write)) throw sim::Failure("it does not wait");

    received.mutable_data()[received.size() - 1000] ^= 8;
    const ProbeCount pointers("straight.pointer");
    if (!client->succeeds(write)) return true;
    EXPECT_EQ(pointers() > 0, goes_straight);
    return client->read_bytes(512, sent.size()).text() == sent;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaults, testing::Values(1));

class KnownFaultsOfLargeLogs : public Site {
 protected:
  KnownFaultsOfLargeLogs() : Site(8 * kGiB, kGiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsOfLargeLogs, testing::Values(1));

TEST_P(KnownFaults, ABitThatFlipsWhileAWriteAwaitsAdmissionIsNotStored) {
  expect_to_fail("the flip does no harm", survives_a_flip_in_a_write_of(1, false));
}

TEST_P(KnownFaults, ABitThatFlipsBeforeAStraightWriteIsSealedIsNotStored) {
  expect_to_fail("the flip does no harm", survives_a_flip_in_a_write_of(64, true));
}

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

TEST_P(KnownFaultsOfLargeLogs, ADriveStartsWithABadSectorInItsLog) {
  client->write(0, 1);
  first->damaged = true;  // so it may stop, and be started again
  const auto is_up = [&] {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    return std::ranges::all_of(status.nodes(), &pb::NodeStatus::up);
  };
  // In the middle of the first chunk, where nothing has been put yet.
  restart(*first, [&] { first->log().bad_byte = kMiB; });
  world.run_for(2min);
  const bool has_started = is_up();
  ASSERT_EQ(client->read(0), 1);
  first->log().bad_byte = UINT64_MAX;
  world.run_for(1min);
  ASSERT_TRUE(is_up());
  expect_to_fail("the drive starts", has_started);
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
