// When a write may be acknowledged, also while its disk changes epochs.
#include "runtime/base/probe.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using Appending = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, Appending, kSeeds);

TEST_P(Appending, AWriteIsNotReadBeforeItsSecondCopy) {
  for (const sim::Member* node : {second, spare}) delay_writes(node->log(), 500ms);
  const Client::Ticket write = client->send_write(0, 1);
  EXPECT_FALSE(client->succeeds(write, 100ms));
  EXPECT_EQ(client->read(0), 0);
  EXPECT_TRUE(client->succeeds(write));
  EXPECT_EQ(client->read(0), 1);
}

// Only such a host answers a read while two of its logs are silent.
class AppendingUnconfirmed : public Site {
 protected:
  AppendingUnconfirmed() : Site(256 * kMiB, 4 * kMiB, /*confirm_reads=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, AppendingUnconfirmed, kSeeds);

TEST_P(AppendingUnconfirmed, AWriteWaitsForItsSecondCopy) {
  second->process.pause();
  spare->process.pause();
  const Client::Ticket write = client->send_write(0, 1);
  EXPECT_FALSE(client->succeeds(write, 100ms));
  EXPECT_EQ(client->read(0), 0);
  EXPECT_FALSE(client->succeeds(write));
  spare->process.resume();
  EXPECT_TRUE(client->succeeds(write));
  EXPECT_EQ(client->read(0), 1);
}

TEST_P(Appending, AWriteWaitsForTheOneBeforeIt) {
  // A long write that must wait for the log's next chunk is passed by a short one that fits.
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  // Where a chunk ends depends on the format, so it tries many lengths.
  for (uint8_t value = 1; value <= 24; ++value) {
    client->send_write(0, value);
    world.run_for(1ms);
    const Client::Ticket earlier = client->send_write(2, value, 40 + value);
    world.run_for(2ms);  // for it to be packed, and numbered
    client->write(1, value);
    EXPECT_EQ(client->read(1), value);
    EXPECT_TRUE(client->has_succeeded(earlier));
    ASSERT_TRUE(client->succeeds(earlier));
  }
}

TEST_P(Appending, OnlyAWriteThatLacksOneCopyIsHedged) {
  client->write(0, 1);
  world.run_for(10s);
  const uint64_t before = spare->log().counts().writes;
  for (const sim::Member* node : {first, second}) delay_writes(node->log(), 20ms);
  client->write(0, 2);
  EXPECT_EQ(spare->log().counts().writes, before);

  delay_writes(first->log(), 200us);
  delay_writes(second->log(), 1s);
  EXPECT_TRUE(client->succeeds(client->send_write(0, 3), 30ms));
}

TEST_P(Appending, AWriteOutlastsBrokenConnections) {
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  const Client::Ticket write = client->send_write(0, 1);
  EXPECT_FALSE(client->succeeds(write, 60ms));
  for (const sim::Member* node : nodes()) wires.reset_connections(node->process);
  EXPECT_TRUE(client->succeeds(write));
  EXPECT_EQ(record().epochs_size(), 1);
}

TEST_P(Appending, ADestageThatIsNotCommittedReleasesNothing) {
  wires.cut(host(0), manager());
  client->write(0, 1);
  const uint64_t before = first->pool().counts().writes + second->pool().counts().writes;
  world.run_for(130s);
  ASSERT_GT(first->pool().counts().writes + second->pool().counts().writes, before);
  ASSERT_EQ(record().destaged(), 0);
  host(0).kill();
  EXPECT_EQ(open(1)->read(0), 1);
}

class Epochs : public Site {
 protected:
  // With no other node to take its place, a host leaves a dead member after this.
  static constexpr Duration kSilenceAwaited = 3s;

  uint64_t newest_epoch() { return record().epochs().rbegin()->id(); }
  bool epoch_has_ended() { return record().epochs(0).has_end(); }

  // Returns as the host sends the commit of its next epoch.
  void begin_to_replace_epoch() {
    const uint64_t before = probe_counts()["disk.epoch_replaced"];
    spare->process.kill();
    ASSERT_TRUE(eventually([&] { return probe_counts()["disk.epoch_replaced"] > before; }, 1min));
  }

  // What a takeover finds after the loss of the host and of `second`, at this very moment.
  int read_after_crash() {
    host(0).kill();
    first->process.cut_power();
    for (const sim::Member* node : nodes()) delay_writes(node->log(), 200us);
    wipe(*second);
    restart(*first);
    restart(*spare);
    return open(1)->read(0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Epochs, kSeeds);

TEST_P(Epochs, ARestartMovesAnIdleDiskAndDestagesIt) {
  client->write(0, 1);
  const uint64_t old = newest_epoch();
  restart(*first);
  EXPECT_TRUE(eventually([&] { return record().epochs(0).id() > old; }, 3s));
  EXPECT_EQ(record().destaged(), 1);
  EXPECT_EQ(record().epochs_size(), 1);
}

TEST_P(Epochs, NoneIsUsedBeforeItIsCommitted) {
  wires.cut(host(0), manager());
  spare->process.kill();
  world.run_for(3s);
  client->write(0, 1);
  host(0).kill();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Epochs, TheEndCoversWhatWasAcknowledgedMeanwhile) {
  delay_destage(2s);
  client->write(1, 1);
  wires.cut(host(0), manager());
  spare->process.kill();
  world.run_for(3s);
  client->write(0, 1);
  wires.heal(host(0), manager());
  ASSERT_TRUE(eventually([&] { return epoch_has_ended(); }));
  EXPECT_EQ(record().epochs(0).end(), 2);
  host(0).kill();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Epochs, NoneIsUsedWhileItsCommitWaitsForEtcd) {
  cluster.store().available = false;
  begin_to_replace_epoch();
  client->write(0, 1);
  host(0).kill();
  world.run_for(10s);
  cluster.store().available = true;
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Epochs, TheEndCoversWhatWasAcknowledgedDuringTheCommit) {
  delay_destage(2s);
  client->write(1, 1);
  cluster.store().available = false;
  begin_to_replace_epoch();
  client->write(0, 1);
  cluster.store().available = true;
  ASSERT_TRUE(eventually([&] { return epoch_has_ended(); }));
  EXPECT_EQ(record().epochs(0).end(), 2);
}

TEST_P(Epochs, RepliesOfTheOldOneDoNotCount) {
  const uint64_t old = newest_epoch();
  spare->process.kill();
  world.run_for(kSilenceAwaited - 400ms);
  delay_writes(first->log(), 1s);
  delay_writes(second->log(), 1s);
  const Client::Ticket write = client->send_write(0, 1);
  ASSERT_TRUE(client->succeeds(write));
  ASSERT_GT(newest_epoch(), old);
  EXPECT_EQ(read_after_crash(), 1);
}

TEST_P(Epochs, RepliesThatArriveAfterTheOldOnesEndAcknowledgeNothing) {
  spare_metadata_copies(nodes());
  delay_destage(2s);
  client->write(1, 1);
  cluster.store().latency = {50ms, 50ms};
  begin_to_replace_epoch();
  for (const sim::Member* node : {first, second}) delay_writes(node->log(), 400ms);
  const Client::Ticket write = client->send_write(0, 1);
  world.run_for(5ms);
  // Both logs have it in the old epoch, and neither gets it in the new one.
  for (const sim::Member* node : {first, second}) wires.cut_one_way(host(0), node->process);
  ASSERT_TRUE(eventually([&] { return epoch_has_ended(); }));
  ASSERT_EQ(record().epochs(0).end(), 1);
  EXPECT_FALSE(client->succeeds(write, 1s));
  wires.heal_all();
  EXPECT_TRUE(client->succeeds(write));
}

TEST_P(Epochs, CopiesInTwoEpochsAreNotAPair) {
  const uint64_t old = newest_epoch();
  spare->process.kill();
  world.run_for(kSilenceAwaited - 400ms);
  delay_writes(second->log(), 1s);
  const Client::Ticket write = client->send_write(0, 1);
  world.run_for(10ms);
  delay_writes(first->log(), 2500ms);
  ASSERT_TRUE(client->succeeds(write));
  ASSERT_GT(newest_epoch(), old);
  EXPECT_EQ(read_after_crash(), 1);
}

}  // namespace
}  // namespace millpond::host
