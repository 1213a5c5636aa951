// Reads of destaged blocks, which have no task of their own.
#include "runtime/base/spares.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class QueuedReads : public Site {
 protected:
  static constexpr uint32_t kReads = 32;
  static constexpr uint32_t kRounds = 7;  // each has blocks of its own

  // The disk is then on host 1, which has its map, and of its blocks only the first.
  explicit QueuedReads(bool confirm_reads = true) : Site(256 * kMiB, 4 * kMiB, confirm_reads) {
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1, kRounds * (kReads + 1))));
    client->say_goodbye();
    detach();
    client = open(1);
    world.run_for(3s);
    EXPECT_EQ(client->read(1), 1);
  }
  ~QueuedReads() override { host(1).on_received = nullptr; }

  // One turn of the host finds them all.
  std::vector<Client::Ticket> send_together(uint64_t shift = 0) {
    std::vector<Client::Ticket> tickets;
    host(1).pause();
    for (uint64_t i = 1; i <= kReads; ++i)
      tickets.push_back(client->send_read(kRounds * i + shift));
    world.run_for(2ms);
    host(1).resume();
    return tickets;
  }
  void read_together(Duration limit = kPatience, uint64_t shift = 0) {
    for (const Client::Ticket ticket : send_together(shift)) {
      EXPECT_TRUE(client->succeeds(ticket, limit));
    }
  }
  // All processes share the count, so a heartbeat or a renewal adds to some rounds.
  uint64_t fewest_buffers_and_frames() {
    uint64_t fewest = UINT64_MAX;
    for (uint64_t shift = 0; shift < kRounds; ++shift) {
      const uint64_t before = spares::counts().taken;
      read_together(kPatience, shift);
      fewest = std::min(fewest, spares::counts().taken - before);
    }
    return fewest;
  }
  void take_over_unseen() {
    wires.isolate(host(1));
    attach(2, /*force=*/true);
    open(2)->write(1, 2);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, QueuedReads, kSeeds);

TEST_P(QueuedReads, TheMissesOfATurnShareTheirRequestsAndAreCached) {
  int answers = 0;
  host(1).on_received = [&](const Bytes& bytes) { answers += bytes.size() >= kBlockBytes ? 1 : 0; };
  read_together();
  EXPECT_EQ(answers, 2);
  for (uint64_t i = 1; i <= kReads; ++i) EXPECT_EQ(client->read(kRounds * i), 1);
  EXPECT_EQ(answers, 2);
}

// The simulated client's are counted too, and the nodes'.
TEST_P(QueuedReads, TheyTakeFewBuffersAndFrames) {
  const uint64_t for_misses = fewest_buffers_and_frames();
  const uint64_t for_hits = fewest_buffers_and_frames();
  EXPECT_LE(for_misses, for_hits + 10 * uint64_t{kReads});
  host(1).slow_path_rate = 1;
  EXPECT_LE(for_hits + 3 * uint64_t{kReads}, fewest_buffers_and_frames());
}

TEST_P(QueuedReads, AFloodPassesAFullCacheByBetweenItsBatchesToo) {
  const uint64_t blocks = plan.host_bytes / 2 / kBlockBytes;
  create("large", blocks);
  client = open(1, "large");
  for (uint64_t block = 0; block < blocks; block += 32)
    ASSERT_TRUE(client->succeeds(client->send_write(block, 1, 32)));
  client->say_goodbye();
  pb::DetachRequest request;
  request.add_names("large");
  admin::require_success(command(admin::kDetach, request));
  client = open(2, "large");
  for (uint64_t block = 512; block < blocks; block += 32) client->read_bytes(block, 128 * kKiB);

  host(2).pause();
  std::vector<Client::Ticket> tickets;
  for (uint64_t i = 1; i <= kReads; ++i) tickets.push_back(client->send_read(2 * i));
  world.run_for(2ms);
  host(2).resume();
  for (const Client::Ticket ticket : tickets) ASSERT_TRUE(client->succeeds(ticket));
  const ProbeCount passed("pool.passed_cache_by");
  for (uint64_t i = 0; i < 20; ++i) client->read(100 + 2 * i);
  EXPECT_EQ(passed(), 8U);
}

TEST_P(QueuedReads, AFrozenNodeCostsThemMilliseconds) {
  nodes().at(GetParam() % 3)->process.pause();
  read_together(50ms);
}

TEST_P(QueuedReads, ThoseThatNoNodeAnswersGoOnInTasks) {
  const ProbeCount fell_back("disk.read_fell_back");
  for (const sim::Member* node : nodes()) wires.reset_connections(node->process);
  for (sim::Member* node : nodes()) node->process.pause();
  const std::vector<Client::Ticket> tickets = send_together();
  EXPECT_FALSE(client->succeeds(tickets.front(), 12s));
  EXPECT_EQ(fell_back(), kReads);
  for (sim::Member* node : nodes()) node->process.resume();
  for (const Client::Ticket ticket : tickets) EXPECT_TRUE(client->succeeds(ticket));
}

TEST_P(QueuedReads, AClientMayLeaveWhileTheyAreOnTheirWay) {
  for (sim::Member* node : nodes()) node->process.pause();
  send_together();
  world.run_for(1ms);
  client.reset();
  world.run_for(10ms);
  for (sim::Member* node : nodes()) node->process.resume();
  client = open(1);
  read_together();
}

TEST_P(QueuedReads, AHostWhoseClockStoodStillAnswersNone) {
  host(1).pause();
  host(1).set_drift(-0.999);
  take_over_unseen();
  host(1).set_drift(0);
  host(1).resume();
  const Client::Ticket read = client->send_read(1);
  EXPECT_FALSE(client->succeeds(read, 100ms));
  wires.rejoin(host(1));
  EXPECT_FALSE(client->succeeds(read));
}

class UnconfirmedQueuedReads : public QueuedReads {
 protected:
  UnconfirmedQueuedReads() : QueuedReads(/*confirm_reads=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnconfirmedQueuedReads, kSeeds);

TEST_P(UnconfirmedQueuedReads, AHostWithNoLeaseAnswersNone) {
  take_over_unseen();
  EXPECT_FALSE(client->succeeds(client->send_read(1), 3s));
}

}  // namespace
}  // namespace millpond::host
