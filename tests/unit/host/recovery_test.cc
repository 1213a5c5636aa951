// What the recovery of many disks costs, and in which order it goes.
#include "host/disk/recovery_turns.h"
#include "protocol/cluster/figures.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Recovery : public Site {
 protected:
  void add_disks(int count) {
    for (int i = 0; i < count; ++i) {
      create(fmt::format("d{}", i));
      clients.push_back(open(0, fmt::format("d{}", i)));
      clients.back()->write(0, 1);
    }
  }
  size_t owned(size_t index) {
    return cluster.store().records(meta::owned_by(host(index).name())).size();
  }

  std::vector<std::unique_ptr<Client>> clients;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Recovery, kSeeds);

TEST_P(Recovery, AFailoverNeedsNoReadForEachDisk) {
  constexpr int kDisks = 60;
  add_disks(kDisks);
  host(0).cut_power();
  spare_metadata_copies(nodes());
  delay_destage(5s);
  world.run_for(1200ms);
  const uint64_t reads = cluster.store().reads;
  ASSERT_TRUE(eventually([&] { return owned(0) == 0; }));
  world.run_for(100ms);
  EXPECT_LT(cluster.store().reads - reads, kDisks);
  EXPECT_EQ(open(1, "d7")->read(0), 1);
}

TEST_P(Recovery, AnOrderWhoseRecordsAreOutOfDateStillTakesItsDisk) {
  client->write(0, 1);
  const ProbeCount orders("manager.failover");
  host(0).cut_power();
  while (orders() == 0) world.run_for(50us);
  pb::Disk grown = record();
  grown.set_size(2 * grown.size());
  pb::CommitRequest change;
  change.add_puts()->set_key((meta::disks() / grown.id()).text);
  change.mutable_puts(0)->set_value(meta::encode_value(1, grown));
  cluster.store().commit_now(change);

  EXPECT_TRUE(eventually([&] { return owned(0) == 0; }, 200ms));
  EXPECT_EQ(record().size(), grown.size());
}

class UnconfirmedRecovery : public Site {
 protected:
  UnconfirmedRecovery() : Site(256 * kMiB, 4 * kMiB, /*confirm_reads=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnconfirmedRecovery, kSeeds);

TEST_P(UnconfirmedRecovery, ATakeoverTimesItsPhases) {
  host(0).kill();
  attach(1, /*force=*/true);
  const pb::Host taker = cluster.store().records(meta::hosts()).at(1);
  const pb::Figures figures =
      world.run(stage.process, stage.network.peer(taker.address()).call(cluster::kFigures, {}, 1s));
  std::map<std::string, Duration> times;
  for (const auto& phase : figures.takeover_phases()) {
    times[phase.name()] = Duration(phase.time().total_ns());
  }
  EXPECT_EQ(times.size(), 4);
  EXPECT_GT(times["survey"], 500ms);  // it has waited for the lease
  EXPECT_LT(times["claim"] + times["chain"] + times["epoch"], 200ms);
}

TEST_P(Recovery, ADiskThatIsSlowToDestageIsHandedOverWithItsTail) {
  spare_metadata_copies(nodes());
  delay_destage(15s);
  client->write(0, 1);
  client->say_goodbye();
  const Time began = stage.env.now();
  attach(1);
  EXPECT_LT(stage.env.now() - began, 2500ms);
  EXPECT_EQ(record().destaged(), 0);
  EXPECT_EQ(open(1)->read(0), 1);
}

class Handovers : public Site {
 protected:
  Handovers() : Site(256 * kMiB, 64 * kMiB) {
    spare_metadata_copies(nodes());
    delay_destage(15s);
  }

  Duration time_to_attach(size_t host) {
    const Time began = stage.env.now();
    attach(host);
    return stage.env.now() - began;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Handovers, kSeeds);

TEST_P(Handovers, ALongTailChangesHostsWithNoWait) {
  for (uint64_t block = 0; block < 512; block += 32) {
    ASSERT_TRUE(client->succeeds(client->send_write(block, 1, 32)));
  }
  client->say_goodbye();
  EXPECT_LT(time_to_attach(1), 200ms);
  EXPECT_EQ(open(1)->read(511), 1);
}

TEST_P(Handovers, ALongTailWhoseLogsHaveOnlyJustFailedStays) {
  const ProbeCount hurried("disk.left_with_its_tail");
  for (uint64_t block = 0; block < 320; block += 32) {
    ASSERT_TRUE(client->succeeds(client->send_write(block, 1, 32)));
  }
  client->say_goodbye();
  for (const sim::Member* node : {first, second}) wires.cut(host(0), node->process);
  TaskGroup faults(stage.env);
  faults.spawn(after(1400ms, [&] {
    EXPECT_EQ(hurried(), 0);
    wires.heal_all();
  }));
  EXPECT_GT(time_to_attach(1), 1400ms);
  EXPECT_EQ(open(1)->read(319), 1);
}

TEST_P(Handovers, AShortTailThatWasTakenOverChangesHostsWithNoWait) {
  client->write(0, 1);
  host(0).kill();
  ASSERT_TRUE(eventually([&] { return record().owner() != host(0).name(); }));
  world.run_for(500ms);
  const size_t third = record().owner() == host(1).name() ? 2 : 1;
  EXPECT_LT(time_to_attach(third), 200ms);
  EXPECT_EQ(open(third)->read(0), 1);
}

TEST_P(Recovery, ATailThatOnlyItsHostHasIsDestagedBeforeAHandover) {
  spare_metadata_copies(nodes());
  delay_destage(2500ms);
  client->write(0, 1);
  client->say_goodbye();
  for (const sim::Member* node : {first, second}) wires.cut(host(0), node->process);
  const ProbeCount hurried("disk.left_with_its_tail");
  bool has_healed = false;
  TaskGroup faults(stage.env);
  faults.spawn(after(1400ms, [&] {
    EXPECT_EQ(hurried(), 0);
    wires.heal_all();
    has_healed = true;
  }));
  attach(1);
  EXPECT_TRUE(has_healed);
  EXPECT_EQ(open(1)->read(0), 1);
}

// The logs of its new epoch answer, and have none of its records.
TEST_P(Recovery, ATailWhoseLogsWereReplacedIsDestagedBeforeAHandover) {
  spare_metadata_copies(nodes());
  client->write(0, 1);
  client->say_goodbye();
  const uint64_t epoch = record().epochs().rbegin()->id();
  for (sim::Member* node : {first, second}) restart(*node);
  while (record().epochs().rbegin()->id() == epoch) world.run_for(100us);
  delay_destage(2500ms);
  const ProbeCount hurried("disk.left_with_its_tail");
  ASSERT_EQ(record().destaged(), 0);
  TaskGroup faults(stage.env);
  faults.spawn(after(2s, [&] { delay_destage(1ms); }));
  attach(1);
  EXPECT_EQ(hurried(), 0);
  EXPECT_EQ(open(1)->read(0), 1);
}

// A host's share of the budget is two turns.
class Turns : public testing::Test {
 protected:
  using Need = disk::RecoveryTurns::Need;

  Turns() {
    pb::ClusterView view;
    view.set_hosts(400);
    directory.update(view, true, cluster::Directory::Groups::kAll);
  }

  void ask(char name, Need need, Duration length, Duration patience = 1h) {
    tasks.spawn(work(name, need, length, env.now() + patience));
  }
  Task<> work(char name, Need need, Duration length, Time latest) {
    const auto turn = co_await turns.take(need, [&] { return env.now() >= latest; });
    begun += name;
    co_await env.sleep(length);
  }

  sim::World world;
  Env& env = world.process("host").env();
  cluster::Directory directory;
  disk::RecoveryTurns turns{env, directory};
  std::string begun;
  TaskGroup tasks{env};
};

TEST_F(Turns, WhatCannotWaitGoesFirstThenLostCopiesThenTheRest) {
  ask('a', Need::kOther, 1s);
  ask('b', Need::kOther, 1500ms);
  ask('c', Need::kOther, 1s);
  ask('d', Need::kLostCopy, 1s);
  ask('e', Need::kOther, 10ms, 200ms);
  world.run_for(900ms);
  EXPECT_EQ(begun, "abe");
  world.run_for(700ms);
  EXPECT_EQ(begun, "abedc");
}

TEST_F(Turns, EveryDiskBeginsItsEpochBeforeAnyEndsTheLastOrDestages) {
  ask('a', Need::kOther, 100ms);
  ask('b', Need::kOther, 250ms);
  ask('c', Need::kDestage, 300ms);
  ask('d', Need::kEnd, 300ms);
  ask('e', Need::kOther, 300ms);
  world.run_for(1s);
  EXPECT_EQ(begun, "abedc");
}

TEST_F(Turns, DisksThatAreStuckHoldUpNoOther) {
  ask('a', Need::kLostCopy, 1h);
  ask('b', Need::kLostCopy, 1h);
  ask('c', Need::kOther, 1s);
  world.run_for(2500ms);
  EXPECT_EQ(begun, "abc");
}

}  // namespace
}  // namespace millpond::host
