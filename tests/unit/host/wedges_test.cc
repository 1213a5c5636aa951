// Commands that discard a disk, or cut its client off, while its log cannot be destaged.
#include <gmock/gmock.h>

#include "protocol/meta/keys.h"
#include "protocol/meta/obstacle.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Block 0 is 1 in the snapshot d@old, and 2 in a log that has nowhere to go.
class Wedged : public Site {
 protected:
  Wedged() {
    client->write(0, 1);
    snapshot("d@old");
    world.run_for(2s);
    set_room(false);
    client->write(0, 2);
    // This much needs space that the pools never had.
    for (uint64_t block = 1; block < kDiskBlocks / 4; block += 64)
      client->succeeds(client->send_write(block, 2, 64));
  }

  void set_room(bool room) {
    for (const sim::Member* node : nodes()) node->pool().full = !room;
  }
  // Its cut stays in the log, and a write follows it.
  void take_stuck_snapshot() {
    snapshot("d@new");
    client->write(0, 3);
    world.run_for(1s);
    ASSERT_EQ(record().cuts_size(), 1);
  }

  template <class Request>
  pb::Outcome run(rpc::Method<Request, pb::Outcomes> method, const std::string& name,
                  Request request = {}) {
    request.add_names(name);
    return command(method, request).outcomes(0);
  }
  void remove(const std::string& name) {
    const auto method = name.contains('@') ? admin::kRemoveSnapshots : admin::kRemoveDisks;
    EXPECT_EQ(run(method, name).error(), "");
  }
  void roll_back(const std::string& path) {
    client.reset();
    pb::SnapshotRequest request;
    request.set_snapshot(path);
    command(admin::kRollback, request);
  }
  void clone(const std::string& path, const std::string& name) { make_clone(path, name); }
  size_t disks() { return cluster.store().records(meta::disks()).size(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Wedged, kSeeds);

TEST_P(Wedged, ADetachSaysWhyItCannot) {
  client.reset();
  EXPECT_THAT(run(admin::kDetach, "d").error(), HasSubstr("cannot be destaged"));
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(Wedged, AForcedDetachCutsTheClientOff) {
  pb::DetachRequest request;
  request.set_force(true);
  const pb::Outcome outcome = run(admin::kDetach, "d", request);
  EXPECT_EQ(outcome.error(), "");
  EXPECT_THAT(outcome.warning(), HasSubstr("cannot be destaged"));
  EXPECT_FALSE(client->is_open());
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(Wedged, AfterAForcedDetachAnotherHostServesTheDiskThoughItHasAnOwner) {
  detach(/*force=*/true);
  expect_to_fail("the disk has no owner", record().owner().empty());
  EXPECT_EQ(open(1)->read(0), 2);
}

TEST_P(Wedged, ASnapshotAfterAForcedDetachHasWhatIsStillInTheLog) {
  detach(/*force=*/true);
  snapshot("d@after");
  set_room(true);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }, 1min));
  EXPECT_EQ(open(1, "d@after")->read(0), 2);
}

TEST_P(Wedged, AfterAForcedDetachTheLogIsDestagedOnceThereIsRoom) {
  detach(/*force=*/true);
  const Seq before = record().destaged();
  set_room(true);
  EXPECT_TRUE(eventually([&] { return record().destaged() > before; }, 1min));
}

TEST_P(Wedged, ARemovalFreesTheLog) {
  take_stuck_snapshot();
  client.reset();
  for (const char* name : {"d@old", "d@new", "d"}) remove(name);
  EXPECT_EQ(disks(), 0);
  EXPECT_THAT(cluster.store().records(meta::all_owned()), IsEmpty());
  world.run_for(3s);
  EXPECT_EQ(command(admin::kStatus, {}).log().used_bytes(), 0);
}

TEST_P(Wedged, ARollbackServesAtOnce) {
  roll_back("d@old");
  client = open(1);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 0);
}

TEST_P(Wedged, SoDoesOneToASnapshotThatIsStillInTheLog) {
  take_stuck_snapshot();
  roll_back("d@new");
  client = open(0);
  EXPECT_EQ(client->read(0), 2);
  set_room(true);
  world.run_for(10s);
  client->write(0, 4);
  host(0).kill();
  EXPECT_EQ(open(1)->read(0), 4);
  EXPECT_EQ(open(1, "d@new")->read(0), 2);
}

TEST_P(Wedged, ARollbackPastSuchASnapshotKeepsIt) {
  take_stuck_snapshot();
  roll_back("d@old");
  client = open(0);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 0);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
  EXPECT_TRUE(client->is_open());
  client.reset();
  host(0).kill();
  world.run_for(10s);
  set_room(true);
  client = open(1);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 0);
  EXPECT_EQ(open(1, "d@new")->read(0), 2);
}

TEST_P(Wedged, ARollbackToOneSuchSnapshotPastAnotherOpens) {
  take_stuck_snapshot();
  snapshot("d@newer");
  ASSERT_EQ(record().cuts_size(), 2);
  roll_back("d@new");
  client = open(0);
  EXPECT_EQ(client->read(0), 2);
  EXPECT_EQ(client->read(1), 2);
  EXPECT_TRUE(client->succeeds(client->send_block_status(0)));
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
  set_room(true);
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  EXPECT_EQ(open(0)->read(0), 2);
  EXPECT_EQ(open(1, "d@newer")->read(0), 3);
}

TEST_P(Wedged, ADiskOpensAfterSnapshotsThatFollowSuchARollback) {
  take_stuck_snapshot();
  snapshot("d@newer");
  for (const auto& [name, value] : {std::pair("d@old", 1), {"d@new", 2}, {"d@old1", 1}}) {
    roll_back(name);
    snapshot(fmt::format("{}1", name));
    snapshot(fmt::format("{}2", name));
    EXPECT_EQ(open(0)->read(0), value) << name;
  }
  set_room(true);
  world.run_for(20s);
  EXPECT_EQ(open(0)->read(0), 1);
  EXPECT_EQ(open(1, "d@new2")->read(0), 2);
  EXPECT_EQ(open(1, "d@newer")->read(0), 3);
}

TEST_P(Wedged, ADiskThatWasRolledBackSoTakesTrims) {
  take_stuck_snapshot();
  roll_back("d@old");
  client = open(0);
  EXPECT_TRUE(client->succeeds(client->send_trim(0, kBlockBytes)));
  EXPECT_EQ(client->read(0), 0);
  host(0).kill();
  world.run_for(10s);
  EXPECT_EQ(open(1)->read(0), 0);
  set_room(true);
  world.run_for(20s);
  EXPECT_EQ(open(1)->read(0), 0);
  EXPECT_EQ(open(1, "d@old")->read(0), 1);
  EXPECT_EQ(open(1, "d@new")->read(0), 2);
}

TEST_P(Wedged, SuchTrimsShowOnlyInTheSnapshotsThatFollowThem) {
  using Blocks = std::array<int, 3>;
  const auto blocks_of = [&](const std::string& name) {
    client.reset();
    client = open(0, name);
    return Blocks{client->read(0), client->read(1), client->read(2)};
  };
  const auto trim_from = [&](const std::string& path, Blocks before, uint64_t block) {
    roll_back(path);
    ASSERT_EQ(blocks_of("d"), before) << path;
    ASSERT_TRUE(client->succeeds(client->send_trim(block * kBlockBytes, kBlockBytes)));
    before.at(block) = 0;
    ASSERT_EQ(blocks_of("d"), before) << path;
  };
  take_stuck_snapshot();
  snapshot("d@newer");
  trim_from("d@old", {1, 0, 0}, 0);
  snapshot("d@a");
  trim_from("d@new", {2, 2, 2}, 1);
  snapshot("d@b");
  trim_from("d@newer", {3, 2, 2}, 2);
  trim_from("d@a", {0, 0, 0}, 1);
  trim_from("d@b", {2, 0, 2}, 2);
  set_room(true);
  world.run_for(30s);
  EXPECT_EQ(blocks_of("d"), (Blocks{2, 0, 0}));
  EXPECT_EQ(blocks_of("d@a"), (Blocks{0, 0, 0}));
  EXPECT_EQ(blocks_of("d@b"), (Blocks{2, 0, 2}));
  EXPECT_EQ(blocks_of("d@newer"), (Blocks{3, 2, 2}));
}

TEST_P(Wedged, ItsClientReadsMeanwhileAndWritesOnceThereIsRoom) {
  take_stuck_snapshot();
  roll_back("d@old");
  client = open(0);
  remove("d@old");
  world.run_for(2min);
  EXPECT_EQ(client->read(0), 1);
  set_room(true);
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  client = open(0);
  EXPECT_EQ(client->read(0), 1);
  client->write(0, 4);
  EXPECT_EQ(open(1, "d@new")->read(0), 2);
}

TEST_P(Wedged, AndGoesOnIfItIsRemovedMeanwhile) {
  take_stuck_snapshot();
  roll_back("d@old");
  remove("d@new");
  world.run_for(5min);
  set_room(true);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(Wedged, TheCutOfARemovedSnapshotLastsWhileALaterOneWaitsBehindIt) {
  take_stuck_snapshot();
  roll_back("d@old");
  snapshot("d@later");
  remove("d@new");
  world.run_for(5min);
  ASSERT_EQ(record().cuts_size(), 2);
  set_room(true);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }, 1min));
  EXPECT_EQ(open(1, "d@later")->read(0), 1);
}

TEST_P(Wedged, ARemovalKeepsWhatACloneNeeds) {
  take_stuck_snapshot();
  clone("d@new", "e");
  client.reset();
  for (const char* name : {"d@old", "d@new", "d"}) remove(name);
  EXPECT_EQ(command(admin::kListDisks, {}).disks_size(), 1);
  create("d");
  world.run_for(2min);
  set_room(true);
  EXPECT_EQ(open(1, "e")->read(0), 2);
  EXPECT_TRUE(eventually([&] { return disks() == 2; }, 1min));
  EXPECT_NE(record().id(), 0);
}

TEST_P(Wedged, ACloneThatCannotBeOpenedYetCanBeRemoved) {
  take_stuck_snapshot();
  clone("d@new", "e");
  EXPECT_FALSE(try_open(1, "e"));
  remove("e");
}

TEST_P(Wedged, AnotherDiskOpensAfterAResetToASnapshotThatIsStillInTheLog) {
  take_stuck_snapshot();
  clone("d@old", "e");
  pb::ResetRequest request;
  request.set_snapshot("d@new");
  ASSERT_EQ(run(admin::kReset, "e", request).error(), "");
  expect_to_fail("the disk opens while the pool is full", try_open(1, "e") != nullptr);
  set_room(true);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }, 1min));
  EXPECT_EQ(open(1, "e")->read(0), 2);
}

// The detour of "d" has ended, and the snapshot that it was reset to is still in the log of "e".
class WedgedBehindAnother : public Wedged {
 protected:
  WedgedBehindAnother() {
    create("e");
    other = open(1, "e");
    other->succeeds(other->send_write(0, 7, 128));
    snapshot("e@new");
    take_stuck_snapshot();
    client.reset();
    reset_to("e@new");
    snapshot("d@later");
    EXPECT_TRUE(eventually([&] { return !meta::obstacle_of(record("e")).empty(); }));
    // It keeps its disk, and never hears of the room.
    wires.cut(manager(), host(1));
    // So little that no pool sets any aside.
    for (sim::Member* node : nodes()) {
      node->pool().most_bytes = node->pool().allocated_bytes() + 15 * kMiB;
    }
    set_room(true);
    EXPECT_TRUE(eventually([&] { return record().cuts_size() == 1; }));
    set_room(false);
    for (sim::Member* node : nodes()) node->pool().most_bytes = UINT64_MAX;
    world.run_for(3s);
    wires.heal(manager(), host(1));
    world.run_for(20s);
    EXPECT_EQ(record("e").cuts_size(), 1);
  }
  void reset_to(const std::string& path) {
    pb::ResetRequest request;
    request.set_snapshot(path);
    request.set_force(true);
    EXPECT_EQ(run(admin::kReset, "d", request).error(), "");
  }

  std::unique_ptr<Client> other;
};
INSTANTIATE_TEST_SUITE_P(Seeds, WedgedBehindAnother, kSeeds);

TEST_P(WedgedBehindAnother, ItsSnapshotOpensOnceThereIsRoom) {
  set_room(true);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
  EXPECT_EQ(open(2, "d@later")->read(0), 7);
}

TEST_P(WedgedBehindAnother, ARollbackKeepsThatSnapshot) {
  roll_back("d@old");
  set_room(true);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
  EXPECT_EQ(open(2, "d@later")->read(0), 7);
  EXPECT_EQ(open(2)->read(0), 1);
}

TEST_P(WedgedBehindAnother, ARollbackWithoutItServesAtOnce) {
  remove("d@later");
  roll_back("d@new");
  EXPECT_EQ(open(2)->read(0), 2);
}

TEST_P(WedgedBehindAnother, ARemovalNeedsNoRoom) {
  for (const char* name : {"d@old", "d@new", "d@later", "d"}) remove(name);
  EXPECT_EQ(disks(), 1);
}

Task<> kill_upon(Env& env, const ProbeCount& happened, sim::Process& process) {
  while (happened() == 0) co_await env.sleep(5us);
  process.kill();
}

TEST_P(Wedged, ARollbackThatFailsHasLostNothing) {
  client.reset();
  const ProbeCount abandoned("host.abandoned");
  TaskGroup faults(stage.env);
  faults.spawn(kill_upon(stage.env, abandoned, manager()));
  pb::SnapshotRequest request;
  request.set_snapshot("d@old");
  admin::Client impatient(stage.network, cluster.manager_addresses(), 0s);
  EXPECT_FALSE(world.run(stage.process, attempt(impatient.call(admin::kRollback, request))));
  const uint32_t term = record().term();
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  EXPECT_TRUE(eventually([&] { return record().term() > term; }));
  EXPECT_EQ(open(0)->read(0), 2);
}

using HeldUp = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, HeldUp, testing::Values(1));

TEST_P(HeldUp, ADetachFailsWhileABlockIsRottenAndItsOtherCopyIsAway) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
  const Bytes sector = client->read_bytes(0, kSectorBytes);
  const Bytes stored = as_stored(0, client->read_bytes(0));
  detach(/*force=*/true);
  world.run_for(20s);
  const auto place_on = [&](sim::Member* node) {
    return node->pool().peek(0, 16 * kMiB).text().find(stored.text());
  };
  std::vector<sim::Member*> holders;
  for (sim::Member* node : nodes()) {
    if (place_on(node) != std::string::npos) holders.push_back(node);
  }
  ASSERT_EQ(holders.size(), 2);
  restart(*holders[0], [&] { holders[0]->pool().flip_bit(place_on(holders[0]) + 100); });
  holders[1]->process.kill();
  world.run_for(5s);
  client = open(1);
  client->write_bytes(kSectorBytes, sector);
  client.reset();

  pb::DetachRequest request;
  request.add_names("d");
  EXPECT_THAT(command(admin::kDetach, request).outcomes(0).error(), HasSubstr("no good copy"));
  EXPECT_TRUE(eventually(
      [&] { return command(admin::kStatus, {}).DebugString().contains("cannot be destaged"); }));
  restart(*holders[1]);
  world.run_for(5s);
  detach();
  EXPECT_TRUE(open(2)->read_bytes(0, 2 * kSectorBytes) == flatten(Rope{sector, sector}));
}

using Throttled = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, Throttled, kSeeds);

TEST_P(Throttled, WritesDoNotOutliveTheirConnection) {
  pb::LimitsRequest limits;
  limits.set_name("d");
  limits.set_operations_per_second(2);
  command(admin::kSetLimits, limits);
  for (uint64_t block = 0; block < 128; ++block) client->send_write(block, 1);
  world.run_for(100ms);
  const Duration began = world.now();
  detach(/*force=*/true);
  EXPECT_LT(world.now() - began, 1s);
  client = open(0);
  world.run_for(2min);
  EXPECT_EQ(client->read(127), 0);
}

}  // namespace
}  // namespace millpond::host
