// What a host does with the buffers that it has received: which it keeps, and when it checks them.
#include "protocol/log/record.h"
#include "protocol/packing/piece.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class HostBuffers : public Site {
 protected:
  HostBuffers() : Site(kGiB, 128 * kMiB) {
    host(0).on_received = [this](const Bytes& bytes) {
      if (bytes.size() < kBlockBytes) return;
      std::erase_if(kept, [](const Bytes& each) { return !each.is_shared(); });
      kept.push_back(bytes);
      most_kept = std::max(most_kept, total_size({kept.begin(), kept.end()}));
    };
    host(0).on_sent = [this](const Bytes& bytes) {
      if (bytes.size() == packing::kMostPieceBytes) packed = bytes;
    };
  }
  ~HostBuffers() override { host(0).on_received = host(0).on_sent = nullptr; }

  static void flip_bit(Bytes buffer) { buffer.mutable_data()[1000] ^= 8; }

  // A write is spoilt while a limit holds it back.
  void expect_no_harm_from_a_flip_in_a_write_of(uint32_t blocks, bool goes_straight) {
    pb::LimitsRequest limit;
    limit.set_name("d");
    limit.set_operations_per_second(20);
    command(admin::kSetLimits, limit);
    const ProbeCount pointers("straight.pointer");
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
    ASSERT_FALSE(received.empty() || client->has_succeeded(write)) << "it does not wait";
    EXPECT_EQ(pointers() > 0, goes_straight);

    received.mutable_data()[received.size() - 1000] ^= 8;
    EXPECT_FALSE(client->succeeds(write));
    ASSERT_FALSE(client->is_open()) << "so that the client sends it again";
    EXPECT_TRUE(open(0)->read_bytes(512, sent.size()) == Bytes::zeros(sent.size()));
  }

  std::vector<Bytes> kept;  // by the host, when it last received one
  size_t most_kept = 0;
  Bytes packed;  // the host's own copy of its last write of one block
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostBuffers, kSeeds);

TEST_P(HostBuffers, ABitThatFlipsWhileAWriteAwaitsAdmissionIsNotStored) {
  expect_no_harm_from_a_flip_in_a_write_of(1, false);
}

TEST_P(HostBuffers, ABitThatFlipsBeforeAStraightWriteIsSealedIsNotStored) {
  expect_no_harm_from_a_flip_in_a_write_of(64, true);
}

TEST_P(HostBuffers, ALongWriteIsKeptIfItsClientLeavesWhileItIsBeingPacked) {
  host(0).offload_latency = {1s, 1s};
  const ProbeCount packed_late("disk.packed_after_goodbye");
  client->send_write(0, 1, 128);
  world.run_for(10ms);
  client.reset();
  world.run_for(100ms);
  EXPECT_EQ(packed_late(), 1);
  EXPECT_EQ(open(0)->read(127), 1);
}

TEST_P(HostBuffers, ABitThatFlipsDuringADestageIsNeitherServedNorStored) {
  client->write(5, 1);
  const Bytes buffer = packed;
  const Bytes right = kept.back();
  delay_destage(200ms);
  snapshot("d@s");
  world.run_for(100ms);
  ASSERT_EQ(record().destaged(), 0);
  flip_bit(buffer);
  ASSERT_TRUE(eventually([&] { return record().destaged() == 1; }));
  world.run_for(100ms);
  EXPECT_TRUE(client->read_bytes(5) == right);

  client->write_bytes(5 * kBlockBytes, right.slice(0, kSectorBytes));
  snapshot("d@t");
  EXPECT_TRUE(open(1, "d@t")->read_bytes(5) == right);
}

// A reply is sent straight from the cache's memory.
TEST_P(HostBuffers, ABitThatFlipsInTheCacheIsNeitherServedNorStored) {
  client->write(5, 1);
  const Bytes right = kept.back();
  snapshot("d@s");
  world.run_for(1s);
  Bytes cached;
  host(0).on_sent = [&](const Bytes& bytes) {
    if (bytes.size() == kBlockBytes) cached = bytes;
  };
  const ProbeCount spoiled("pool.cached_block_spoiled");
  for (int flips = 0; flips < 3; ++flips) {
    ASSERT_TRUE(client->read_bytes(5) == right);
    flip_bit(cached);
  }
  host(0).on_sent = nullptr;

  client->write_bytes(5 * kBlockBytes, right.slice(0, kSectorBytes));
  snapshot("d@t");
  EXPECT_TRUE(open(1, "d@t")->read_bytes(5) == right);
  EXPECT_GE(spoiled(), 2);
}

TEST_P(HostBuffers, ABitThatFlipsWhileAReadWaitsForThePoolIsNotServed) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
  snapshot("d@s");
  world.run_for(1s);
  client->write(0, 2);
  const Bytes buffer = packed;
  const Bytes right = kept.back();
  host(0).network_delay = 50ms;
  TaskGroup fault(stage.env);
  fault.spawn(after(50ms, [&] { flip_bit(buffer); }));
  EXPECT_TRUE(client->read_bytes(0, 2 * kBlockBytes).slice(0, kBlockBytes) == right);
  EXPECT_TRUE(fault.empty());
}

TEST_P(HostBuffers, ABitThatFlipsBeforeTheSecondCopyClosesOnlyItsOwnDisk) {
  create("other");
  const std::unique_ptr<Client> other = open(0, "other");
  for (sim::Member* node : {second, spare}) node->process.kill();
  const Client::Ticket write = client->send_write(5, 1);
  ASSERT_TRUE(eventually([&] { return !packed.empty(); }));
  const Bytes buffer = packed;
  world.run_for(100ms);
  flip_bit(buffer);
  for (sim::Member* node : {second, spare}) cluster.start(*node);

  EXPECT_FALSE(client->succeeds(write));
  ASSERT_FALSE(client->is_open());
  other->write(0, 2);
  client = open(0);
  EXPECT_LE(client->read(5), 1);
  client->write(5, 3);
}

TEST_P(HostBuffers, AReplyThatIsNotTakenDoesNotKeepTheWriteThatItCameFrom) {
  host(0).on_sent = [this](const Bytes& bytes) {
    if (packed.empty() && bytes.size() >= log::kMaxRecordBytes) packed = bytes;
  };
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  ASSERT_TRUE(packed.is_shared()) << "the tail keeps it";
  const Bytes buffer = kept.back();
  kept.clear();
  client->send_read(512, 2 * wires.window);
  const Client::Ticket read = client->send_read(7);
  stage.process.pause();
  ASSERT_TRUE(eventually([&] { return record().destaged() > 0; }, 3min));
  world.run_for(1s);
  EXPECT_FALSE(buffer.is_shared());
  EXPECT_FALSE(packed.is_shared());
  stage.process.resume();
  EXPECT_TRUE(client->succeeds(read));
}

TEST_P(HostBuffers, TheWritesOfManyConnectionsStayWithinTheHostsMemory) {
  constexpr uint32_t kBlocks = 64;
  std::vector<std::unique_ptr<Client>> clients(plan.host_bytes / (kBlocks * kBlockBytes) + 16);
  for (auto& each : clients) each = open(0);
  for (sim::Member* node : nodes()) node->process.kill();
  const Bytes data = Bytes::copy(std::string(kBlocks * kBlockBytes, 'x'));
  Client::Ticket write = 0;
  for (auto& each : clients) write = each->send_bytes(0, data);
  world.run_for(1s);
  EXPECT_LE(most_kept, plan.host_bytes / 4);
  for (sim::Member* node : nodes()) cluster.start(*node);
  for (auto& each : clients) EXPECT_TRUE(each->succeeds(write));
}

TEST_P(HostBuffers, AWriteThatNoLogCanReadBackForAMomentIsNotCalledLost) {
  delay_destage(1min);
  client->write(5, 1);
  flip_bit(packed);
  const ProbeCount failed_reads("log.unreadable");
  const ProbeCount losses("disk.loss");
  for (sim::Member* node : nodes()) node->log().read_error_rate = 1;
  const Client::Ticket read = client->send_read(5);
  EXPECT_FALSE(client->succeeds(read, 2s));
  for (sim::Member* node : nodes()) node->log().read_error_rate = 0;
  EXPECT_TRUE(client->succeeds(read));
  EXPECT_GE(failed_reads(), 2);
  EXPECT_EQ(losses(), 0);
}

TEST_P(HostBuffers, AReadOfSmallPiecesOfLongWritesHoldsFewOfThemAtOnce) {
  constexpr uint8_t kWrites = 200;
  manager().kill();
  for (uint8_t i = 0; i < kWrites; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_write(i, i + 1, 64)));
  }
  kept.clear();
  most_kept = 0;
  const Bytes all = client->read_bytes(0, kWrites * kBlockBytes);
  for (uint8_t i = 0; i < kWrites; ++i) ASSERT_EQ(all.data()[i * kBlockBytes], i + 1);
  EXPECT_GT(most_kept, 0) << "some writes are only in the log";
  EXPECT_LT(most_kept, plan.host_bytes / 16);
}

}  // namespace
}  // namespace millpond::host
