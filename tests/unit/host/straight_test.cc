// Large writes that go straight to the pool are there whatever befalls their host or their layer.
#include "protocol/meta/catalog.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class StraightWrites : public Site {
 protected:
  static constexpr uint32_t kLarge = 64;  // blocks
  // The cleaner has swept by then.
  static constexpr Duration kSweep = 50s;

  void fill_disk(uint8_t value) {
    std::vector<Client::Ticket> tickets;
    for (uint64_t block = 0; block < kDiskBlocks; block += kLarge) {
      tickets.push_back(client->send_write(block, value, kLarge));
    }
    for (const Client::Ticket ticket : tickets) ASSERT_TRUE(client->succeeds(ticket));
  }
  // For a second from now large writes go straight. The tail is empty.
  void begin_stream() {
    // Long enough for the logs, which take its start, to stop giving credits.
    for (int round = 0; round < 8; ++round) {
      world.run_for(700ms);
      fill_disk(9);
    }
    snapshot("d@streaming");
    ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
    world.run_for(20ms);
  }
  void write_straight(uint8_t value) {
    const ProbeCount pointer("straight.pointer");
    ASSERT_TRUE(client->succeeds(client->send_write(0, value, kLarge)));
    ASSERT_EQ(pointer(), 1);
  }
  // From a host that has nothing cached, once the cleaner has had its chance.
  void expect_to_last(uint8_t value) {
    detach(/*force=*/true);
    world.run_for(kSweep);
    attach(2);
    const std::unique_ptr<Client> reader = open(2);
    EXPECT_EQ(reader->read(0), value);
    EXPECT_EQ(reader->read(kLarge - 1), value);
    EXPECT_EQ(reader->read(kLarge), 9);
    world.run(stage.process, sim::check_copies(stage));
  }
  uint64_t bytes_written() const {
    uint64_t bytes = 0;
    for (const sim::Member* node : nodes()) {
      bytes += node->log().counts().bytes_written + node->pool().counts().bytes_written;
    }
    return bytes;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StraightWrites, kSeeds);

TEST_P(StraightWrites, ThatAreDamagedInEveryCopyAreNamedBeforeTheirDestage) {
  begin_stream();
  const ProbeCount pointer("straight.pointer");
  Bytes noise = Bytes::allocate(kLarge * kBlockBytes);
  std::generate_n(noise.mutable_data(), noise.size(), std::ref(stage.random));
  client->write_bytes(0, noise);
  ASSERT_EQ(pointer(), 1);
  const Bytes stored = as_stored(0, noise.slice(0, kBlockBytes));
  for (sim::Member* node : nodes()) {
    const size_t at = node->pool().peek(0, 64 * kMiB).text().find(stored.text());
    if (at != std::string::npos) node->pool().flip_bit(at + 100);
  }
  EXPECT_TRUE(command(admin::kCheck, {}).DebugString().contains("disk d has lost data"));
}

TEST_P(StraightWrites, AStreamIsWrittenOnceForEachCopy) {
  begin_stream();
  const uint64_t before = bytes_written();
  for (uint8_t value = 1; value <= 4; ++value) fill_disk(value);
  EXPECT_LT(bytes_written() - before, 4 * kDiskBlocks * kBlockBytes * 5 / 2);
  EXPECT_EQ(client->read(kDiskBlocks - 1), 4);
}

TEST_P(StraightWrites, AStreamThatShowsNoDeepQueueGetsABriefTrial) {
  const ProbeCount trial("straight.trial");
  const ProbeCount pointer("straight.pointer");
  constexpr int kPairs = 400;
  for (int pair = 0; pair < kPairs; ++pair) {
    const Client::Ticket first = client->send_write(0, 1, kLarge);
    ASSERT_TRUE(client->succeeds(client->send_write(kLarge, 2, kLarge)) && client->succeeds(first));
  }
  EXPECT_GT(trial(), 0);
  EXPECT_GT(pointer(), 0);
  EXPECT_LT(pointer(), kPairs / 2) << "two at a time are quicker through the log";
  EXPECT_EQ(client->read(kLarge), 2);
}

TEST_P(StraightWrites, OneOutlastsDrivesThatAreMountedLate) {
  // Zeros leave nothing in the pool that a map would name.
  create("new");
  const std::unique_ptr<Client> writer = open(0, "new");
  const ProbeCount pointer("straight.pointer");
  for (int round = 0; round < 8; ++round) {
    world.run_for(700ms);
    Client::Ticket last = 0;
    for (uint64_t block = 0; block < kDiskBlocks; block += kLarge) {
      last = writer->send_bytes(block * kBlockBytes, Bytes::zeros(kLarge * kBlockBytes));
    }
    ASSERT_TRUE(writer->succeeds(last));
  }
  ASSERT_TRUE(writer->succeeds(writer->send_write(0, 1, kLarge)));
  ASSERT_EQ(pointer(), 1);

  host(0).kill();
  std::vector<std::array<sim::Drive::Image, 2>> hidden;
  for (sim::Member* node : nodes()) {
    node->process.kill();
    hidden.push_back({node->log().save(), node->pool().save()});
  }
  for (sim::Member* node : nodes()) wipe_and_give_up(*node);
  world.run_for(1min);
  ASSERT_TRUE(try_command(admin::kCheck, {}));
  for (size_t i = 0; i < hidden.size(); ++i) {
    restart(*nodes()[i], [&] {
      nodes()[i]->log().restore(hidden[i][0]);
      nodes()[i]->pool().restore(hidden[i][1]);
    });
    world.run_for(10s);
  }
  world.run_for(1min);
  EXPECT_EQ(open(1, "new")->read(0), 1);
}

TEST_P(StraightWrites, OneThatADeadHostLeftUnfinishedIsDeletedThoughTheDiskStaysIdle) {
  const auto used = [&] {
    world.run_for(3min);
    return command(admin::kStatus, {}).pool().used_bytes();
  };
  begin_stream();
  delay_destage(20ms);
  client->send_write(0, 1, kLarge);
  world.run_for(5ms);
  host(0).kill();
  const uint64_t while_idle = used();
  detach(/*force=*/true);
  EXPECT_EQ(used(), while_idle);
}

TEST_P(StraightWrites, OneThatComesJustBeforeAGoodbyeIsKept) {
  begin_stream();
  write_straight(1);
  delay_destage(20ms);
  client->send_write(0, 2, kLarge);
  TaskGroup closing(stage.env);
  closing.spawn(after(5ms, [&] { wires.reset_connections(stage.process); }));
  client->say_goodbye();
  client.reset();
  expect_to_last(2);
}

TEST_P(StraightWrites, LargeWritesThatComeOneByOneStayInTheLog) {
  const ProbeCount pointer("straight.pointer");
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kLarge)));
  EXPECT_EQ(pointer(), 0);
}

TEST_P(StraightWrites, AreReadBesideLaterWritesBeforeTheyAreDestaged) {
  begin_stream();
  const Seq destaged = record().destaged();
  write_straight(1);
  client->write(1, 2);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 2);
  EXPECT_EQ(client->read(2), 1);
  EXPECT_EQ(record().destaged(), destaged);
}

TEST_P(StraightWrites, OutlastTheSweepOfATermThatHasEnded) {
  begin_stream();
  write_straight(1);
  for (size_t index = 0; index < 3; ++index) host(index).kill();
  // As a new owner does, which then dies too.
  const std::vector<pb::Layer> layers = cluster.store().records(meta::layers());
  pb::Layer layer = *std::ranges::find(layers, record().layer(), &pb::Layer::id);
  meta::next_term(layer);
  meta::Transaction claim({stage.env, cluster.store()});
  claim.put(meta::layers() / layer.id(), layer);
  ASSERT_TRUE(world.run(stage.process, claim.commit()));
  world.run_for(kSweep);

  for (const size_t index : {1, 2}) cluster.start(*cluster.members(sim::Role::kHost)[index]);
  world.run_for(5s);
  expect_to_last(1);
}

TEST_P(StraightWrites, ASnapshotWaitsForAPointerOnItsWayToTheLogs) {
  begin_stream();
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  const ProbeCount pointer("straight.pointer");
  const Client::Ticket write = client->send_write(0, 1, kLarge);
  ASSERT_TRUE(eventually([&] { return pointer() == 1; }));
  snapshot("d@meanwhile");
  ASSERT_TRUE(client->succeeds(write));
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 200us);
  expect_to_last(1);
}

TEST_P(StraightWrites, OneThatASnapshotOvertakesGoesThroughTheLog) {
  begin_stream();
  delay_destage(8ms);
  const ProbeCount overtaken("straight.overtaken_by_cut");
  const Client::Ticket write = client->send_write(0, 1, kLarge);
  world.run_for(2ms);
  snapshot("d@meanwhile");
  ASSERT_TRUE(client->succeeds(write));
  delay_destage(200us);
  expect_to_last(1);
  EXPECT_EQ(overtaken(), 1);
}

TEST_P(StraightWrites, AFrozenNodeCostsAStreamLittle) {
  begin_stream();
  first->process.pause();
  const ProbeCount late("straight.late");
  // A write may be placed on the other two nodes.
  for (int tries = 0; late() == 0; ++tries) {
    ASSERT_LT(tries, 40);
    ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kLarge), 100ms));
  }
  // Few enough for these small logs to hold.
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_write(0, 1, kLarge), 100ms));
  }
  EXPECT_EQ(late(), 1);
  first->process.resume();
  world.run(stage.process, sim::await_health(stage));
  expect_to_last(1);
}

}  // namespace
}  // namespace millpond::host
