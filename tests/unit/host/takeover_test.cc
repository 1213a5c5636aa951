// Which writes a new owner finds, and when it must wait or stay down.
#include "protocol/log/record.h"
#include "protocol/meta/client.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Takeover : public Site {
 protected:
  // The host dies with a write that only `first` has.
  void die_mid_append() {
    wires.cut(host(0), second->process);
    wires.cut(host(0), spare->process);
    ASSERT_FALSE(client->succeeds(client->send_write(0, 1), 100ms));
    host(0).cut_power();
  }

  void expect_down_until_accepted() {
    EXPECT_FALSE(try_open(1));
    ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
    EXPECT_EQ(command(admin::kStatus, {}).health(), "unavailable");
    world.run_for(1min);
    EXPECT_FALSE(try_open(2));

    accept_loss();
    EXPECT_EQ(record().loss(), "");
    attach(1);
    client = open(1);
    EXPECT_EQ(client->read(0), 0);
    EXPECT_EQ(client->read(1), 0);
    // The lost records' numbers are used again.
    client->write(2, 3);
    host(1).kill();
    attach(2, /*force=*/true);
    client = open(2);
    EXPECT_EQ(client->read(1), 0);
    EXPECT_EQ(client->read(2), 3);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Takeover, kSeeds);

TEST_P(Takeover, GivesASecondCopyToAWriteThatItKeeps) {
  spare_metadata_copies(nodes());
  delay_destage(5s);
  die_mid_append();
  // With only one other answer, the takeover must hear from `first`.
  spare->process.pause();
  attach(1, /*force=*/true);
  ASSERT_EQ(open(1)->read(0), 1);
  ASSERT_EQ(record().destaged(), 0);
  host(1).kill();
  first->process.kill();
  spare->process.resume();
  delay_destage(200us);
  EXPECT_EQ(open(2)->read(0), 1);
}

TEST_P(Takeover, FollowsAClaimOfTheHostsLastRunThatWasAppliedLate) {
  create("e");
  pb::Disk claimed = record("e");
  claimed.set_term(1);
  claimed.set_owner(host(1).name());
  claimed.set_owner_session(2);
  pb::DiskRef owned;
  owned.set_disk(claimed.id());
  owned.set_owner_session(claimed.owner_session());
  meta::Transaction late({stage.env, cluster.store()});
  late.put(meta::disks() / claimed.id(), claimed);
  late.put(meta::owned_by(claimed.owner()) / claimed.id(), owned);
  ASSERT_TRUE(world.run(stage.process, late.commit()));
  EXPECT_TRUE(eventually([&] { return record("e").term() == 2; }, 1min));
}

TEST_P(Takeover, DestagesWhatTheLogsDoNotTake) {
  die_mid_append();
  spare->process.pause();
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 1h);
  attach(1, /*force=*/true);
  EXPECT_EQ(record().destaged(), 1);
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Takeover, AWriteThatItDropsNeverAppears) {
  die_mid_append();
  first->process.pause();
  ASSERT_EQ(open(1)->read(0), 0);
  host(1).kill();
  first->process.resume();
  spare->process.pause();
  EXPECT_EQ(open(2)->read(0), 0);
}

TEST_P(Takeover, GoesOnWithoutASourceThatStopsAnswering) {
  die_mid_append();
  spare->process.pause();
  const uint64_t reads = first->log().counts().reads;
  first->log().read_latency = {1s, 1s};
  ASSERT_TRUE(eventually([&] { return first->log().counts().reads > reads; }));
  first->process.kill();
  spare->process.resume();
  EXPECT_EQ(open(1)->read(0), 0);
}

TEST_P(Takeover, NeedsNoSecondClaimIfASourceStopsAnswering) {
  const uint32_t term = record().term();
  die_mid_append();
  spare->process.pause();
  first->log().read_latency = {200ms, 200ms};
  // The survey is over by then.
  const ProbeCount fetching("fetch.hedged");
  ASSERT_TRUE(eventually([&] { return fetching() > 0; }));
  const ProbeCount lost("takeover.source_lost");
  first->process.kill();
  spare->process.resume();
  EXPECT_TRUE(eventually([&] { return log::term_of(record().epochs().rbegin()->id()) > term; }));
  EXPECT_EQ(record().term(), term + 1);
  EXPECT_GT(lost(), 0);
}

TEST_P(Takeover, AReadFindsARecordThatLeftTheLogBeforeItsOwnerKnew) {
  // The new owner has no data in memory for a record below the mark.
  client->write(0, 1);
  client->write(1, 2);
  host(0).kill();
  delay_destage(100ms);
  attach(1, /*force=*/true);
  client = open(1);
  world.run_until([&] { return record().destaged() == 2; }, kPatience);
  wires.cut_one_way(manager(), host(1));
  // The nodes learn of the commit from the metadata.
  world.run_for(10s);
  const Client::Ticket read = client->send_read(0);
  ASSERT_FALSE(client->succeeds(read, 100ms));
  wires.heal_all();
  EXPECT_TRUE(client->succeeds(read));
  EXPECT_EQ(client->read(0), 1);
}

TEST_P(Takeover, AnOldDiskCannotProveAbsence) {
  const sim::Drive::Image old = first->log().save();
  client->write(0, 1);
  host(0).kill();
  second->process.pause();
  restart(*first, [&] { first->log().restore(old); });
  EXPECT_FALSE(try_open(1));
  EXPECT_EQ(record().loss(), "");
  second->process.resume();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Takeover, AnEmptyDiskCannotProveAbsence) {
  client->write(0, 1);
  host(0).kill();
  second->process.pause();
  wipe(*first);
  EXPECT_FALSE(try_open(1));
  second->process.resume();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(Takeover, AHoleBelowTheMarkKeepsTheDiskDownUntilItIsAccepted) {
  const std::array old{first->log().save(), second->log().save()};
  client->write(0, 1);
  // Only the next write reaches the spare, and with it the mark.
  second->process.pause();
  client->write(1, 2);
  host(0).kill();
  second->process.resume();
  restart(*first, [&] { first->log().restore(old[0]); });
  restart(*second, [&] { second->log().restore(old[1]); });
  expect_down_until_accepted();
}

TEST_P(Takeover, AMigrationsDestinationWaitsWhileTheDiskIsDown) {
  allow_migration(1);
  const auto destination = open(1);
  client->write(0, 1);
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    wipe_and_give_up(*first);
    wipe_and_give_up(*second);
  });
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  const Client::Ticket read = destination->send_read(0);
  EXPECT_FALSE(destination->succeeds(read));
  EXPECT_TRUE(destination->is_open());
  accept_loss();
  EXPECT_FALSE(destination->succeeds(read)) << "its VM knew the write that is lost";
  EXPECT_FALSE(destination->is_open());
}

TEST_P(Takeover, AWipedPairKeepsTheDiskDownUntilItIsAccepted) {
  client->write(0, 1);
  host(0).kill();
  wipe_and_give_up(*first);
  wipe_and_give_up(*second);
  expect_down_until_accepted();
}

// The other two logs tell the old owner that it is not fenced, which is true until a moment later.
TEST_P(Takeover, ALogThatRestartsInTheMiddleGivesTheOldOwnerNoSecondCopy) {
  client->write(0, 1);
  wires.cut(host(0), manager());
  for (sim::Member* node : nodes()) wires.cut(host(0), node->process);
  world.run_for(1200ms);
  // A second successor would not have heard `first` before its restart, and would rightly wait.
  host(2).kill();
  wires.cut(host(1), second->process);
  wires.cut(host(1), spare->process);
  const uint32_t term = record().term();
  ASSERT_TRUE(eventually([&] { return record().term() > term; }));
  world.run_for(1s);

  restart(*first);
  for (sim::Member* node : nodes()) wires.heal(host(0), node->process);
  world.run_for(5s);
  wires.cut(host(0), second->process);
  wires.heal(host(1), second->process);
  ASSERT_TRUE(eventually([&] {
    const pb::Disk disk = record();
    return log::term_of(disk.epochs().rbegin()->id()) > term;
  }));
  EXPECT_FALSE(client->succeeds(client->send_write(0, 2), 5s));
}

}  // namespace
}  // namespace millpond::host
