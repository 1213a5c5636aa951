// Short writes that arrive together are packed, admitted and sent together.
#include "protocol/log/record.h"
#include "protocol/packing/piece.h"
#include "runtime/base/spares.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Runs : public Site {
 protected:
  static constexpr uint8_t kWrites = 12;  // a full run
  static constexpr size_t kRunBytes =
      kWrites * (sizeof(log::RecordHeader) + packing::kMostPieceBytes) - sizeof(log::RecordHeader);

  Runs() : Site(kGiB, 128 * kMiB) { client->write(100, 1); }
  ~Runs() override { host(0).on_received = host(0).on_sent = nullptr; }

  // One turn of the host finds them all.
  void together(const std::function<void()>& send) {
    host(0).pause();
    send();
    world.run_for(2ms);
    host(0).resume();
  }
  // Writes `value` to the first blocks, and gives the last write's ticket.
  Client::Ticket send_run(uint8_t value) {
    Client::Ticket last = 0;
    together([&] {
      for (uint8_t block = 0; block < kWrites; ++block) last = client->send_write(block, value);
    });
    return last;
  }
  static void expect_all(Client& reader, int value) {
    for (uint8_t block = 0; block < kWrites; ++block) EXPECT_EQ(reader.read(block), value);
  }
  void use_workers(Duration least, Duration most) {
    host(0).strain_rate = 1;
    host(0).offload_latency = {least, most};
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Runs, kSeeds);

TEST_P(Runs, GoToEachLogAsOnePieceOfOneBuffer) {
  std::vector<Bytes> sent;
  host(0).on_sent = [&](const Bytes& bytes) {
    if (bytes.size() >= kBlockBytes) sent.push_back(bytes);
  };
  ASSERT_TRUE(client->succeeds(send_run(2)));
  ASSERT_EQ(sent.size(), 2);
  EXPECT_EQ(sent[0].size(), kRunBytes);
  EXPECT_EQ(sent[0].data(), sent[1].data());
  host(0).kill();
  expect_all(*open(1), 2);
}

// Of the client, the host and the logs together, which share the simulation's thread.
TEST_P(Runs, TakeFewBuffersAndCoroutineFrames) {
  constexpr uint64_t kMostForAWrite = 19;
  const auto taken_for_a_write = [&] {
    uint64_t least = UINT64_MAX;
    for (uint8_t value = 2; value < 10; ++value) {
      const uint64_t before = spares::counts().taken;
      EXPECT_TRUE(client->succeeds(send_run(value)));
      least = std::min(least, spares::counts().taken - before);
    }
    return least / kWrites;
  };
  EXPECT_LE(taken_for_a_write(), kMostForAWrite);
  host(0).slow_path_rate = 1;
  EXPECT_GT(taken_for_a_write(), kMostForAWrite);
}

TEST_P(Runs, GatherWhileAWorkerHasTheOneBefore) {
  use_workers(100ms, 100ms);
  std::vector<size_t> sent;
  host(0).on_sent = [&](const Bytes& bytes) {
    if (bytes.size() >= kBlockBytes) sent.push_back(bytes.size());
  };
  send_run(2);
  Client::Ticket last = 0;
  for (uint8_t block = 0; block < kWrites; ++block) {
    world.run_for(2ms);
    last = client->send_write(block, 3);
  }
  ASSERT_TRUE(client->succeeds(last));
  EXPECT_EQ(sent, std::vector(4, kRunBytes));
  expect_all(*client, 3);
}

TEST_P(Runs, ThatGatherAreNotPassedByATrim) {
  use_workers(1s, 1s);
  send_run(2);
  world.run_for(10ms);
  const Client::Ticket write = client->send_write(0, 3);
  world.run_for(10ms);
  ASSERT_TRUE(client->succeeds(client->send_trim(0, kBlockBytes)));
  ASSERT_TRUE(client->succeeds(write));
  EXPECT_EQ(client->read(0), 0);
}

TEST_P(Runs, AreSentAgainRecordByRecord) {
  second->process.kill();
  ASSERT_TRUE(client->succeeds(send_run(2), 100ms));
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  const Client::Ticket last = send_run(3);
  EXPECT_FALSE(client->succeeds(last, 60ms));
  for (const sim::Member* node : nodes()) wires.reset_connections(node->process);
  ASSERT_TRUE(client->succeeds(last));
  expect_all(*client, 3);
}

TEST_P(Runs, AreNotAnsweredOnOneCopy) {
  for (sim::Member* node : {second, spare}) node->process.pause();
  const Client::Ticket last = send_run(2);
  EXPECT_FALSE(client->succeeds(last - kWrites + 1, 200ms));
  for (sim::Member* node : {second, spare}) node->process.resume();
  EXPECT_TRUE(client->succeeds(last));
}

TEST_P(Runs, AreNumberedInOrderWhicheverWorkerFinishesFirst) {
  use_workers(1ms, 50ms);
  for (uint8_t value = 2; value < 40; value += 2) {
    const Client::Ticket earlier = send_run(value);
    world.run_for(100us);
    ASSERT_TRUE(client->succeeds(send_run(value + 1)) && client->succeeds(earlier));
    ASSERT_EQ(client->read(0), value + 1);
  }
}

TEST_P(Runs, AreNotPassedByATrimWhileAWorkerHasThem) {
  use_workers(1s, 1s);
  const Client::Ticket last = send_run(2);
  world.run_for(10ms);
  ASSERT_FALSE(client->has_succeeded(last));
  ASSERT_TRUE(client->succeeds(client->send_trim(0, kWrites * kBlockBytes)));
  ASSERT_TRUE(client->succeeds(last));
  expect_all(*client, 0);
}

TEST_P(Runs, DoNotPassATrimOfTheSameTurn) {
  Client::Ticket last = 0;
  together([&] {
    client->send_write(1, 2);
    client->send_trim(0, 2 * kBlockBytes);
    last = client->send_write(0, 3);
  });
  ASSERT_TRUE(client->succeeds(last));
  EXPECT_EQ(client->read(0), 3);
  EXPECT_EQ(client->read(1), 0);
}

TEST_P(Runs, AreNumberedByTheTimeThatTheirClientHasLeft) {
  use_workers(1s, 1s);
  send_run(2);
  world.run_for(10ms);
  client.reset();
  world.run_for(100ms);
  client = open(0);
  EXPECT_EQ(client->read(1), 2);
  client->write(0, 3);
  world.run_for(2s);
  EXPECT_EQ(client->read(0), 3);
}

TEST_P(Runs, ABitThatFlipsWhileAWorkerIsAwaitedIsNotStored) {
  use_workers(100ms, 100ms);
  Bytes received;
  host(0).on_received = [&](const Bytes& bytes) {
    if (bytes.size() == kBlockBytes) received = bytes;
  };
  const Client::Ticket last = send_run(2);
  world.run_for(10ms);
  ASSERT_FALSE(received.empty());
  received.mutable_data()[1000] ^= 8;
  EXPECT_FALSE(client->succeeds(last));
  ASSERT_FALSE(client->is_open()) << "so that the client sends them again";
  EXPECT_EQ(open(0)->read(kWrites - 1), 0);
}

}  // namespace
}  // namespace millpond::host
