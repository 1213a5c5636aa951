// Registration, the view, and what managers conclude from silence.
#include "protocol/cluster/methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/probe.h"
#include "unit/manager/site.h"
#include "unit/old_backup.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

using Registration = Site;
using View = Site;

TEST_F(Registration, ANameIsRefusedWhileItsHolderIsUpAndFreeOnceItIsNot) {
  start(2, 3, 1);
  start_node("other", "n0");
  start_host("twin", "h0");
  world.run_for(2s);
  EXPECT_EQ(nodes["other"].refusal->code(), Code::kExists);
  EXPECT_EQ(hosts["twin"].refusal->code(), Code::kExists);

  process("h0").kill();
  start_host("twin", "h0");
  world.run_for(3s);
  EXPECT_EQ(records(meta::hosts()).at(0).address(), "twin:1");
}

TEST_F(Registration, AMachineWithOnlyAHostKeepsItsNameWhileItIsAway) {
  start(1, 3, 0);
  const auto address_after_a_start = [&](const std::string& machine, uint32_t mark) {
    start_host(machine, "h", mark);
    world.run_for(5s);
    process(machine).kill();
    world.run_for(5s);
    return records(meta::hosts()).at(0).address();
  };
  ASSERT_EQ(address_after_a_start("first", 1), "first:1");
  EXPECT_EQ(address_after_a_start("stranger", 2), "first:1");
  EXPECT_EQ(address_after_a_start("moved", 1), "moved:1");
  EXPECT_EQ(address_after_a_start("moved", 3), "moved:1");
  EXPECT_FALSE(hosts["moved"].refusal) << "it was reinstalled";
  ask(admin::kRemoveHost, about<pb::MemberRequest>("h"));
  EXPECT_EQ(address_after_a_start("stranger", 2), "stranger:1");
}

TEST_F(Registration, AMachineThatIsAwayKeepsItsNamesUntilItIsRemoved) {
  start(1, 4, 0);
  pb::Host beside;
  beside.set_name("h");
  beside.set_session(5);
  beside.set_address("n0:3");
  pb::CommitRequest commit;
  commit.add_puts()->set_key((meta::hosts() / "h").text);
  commit.mutable_puts(0)->set_value(meta::encode_value(1, beside));
  store.commit_now(commit);
  process("n0").kill();
  world.run_for(10s);
  const auto start_stranger = [&] {
    process("stranger").kill();
    start_node("stranger", "n0", 99);
    world.run_for(3s);
    process("twin").kill();
    start_host("twin", "h");
    world.run_for(3s);
  };
  start_stranger();
  EXPECT_TRUE(nodes["stranger"].refusal && hosts["twin"].refusal);
  auto removal = about<pb::MemberRequest>("n0");
  removal.set_force(true);
  ask(admin::kRemoveNode, removal);
  start_stranger();
  EXPECT_FALSE(nodes["stranger"].refusal || hosts["twin"].refusal);
}

TEST_F(Registration, ANodeMayMoveWithItsDrives) {
  start(1, 3, 0);
  process("n0").kill();
  start_node("moved", "n0", nodes["n0"].id);
  world.run_for(3s);
  EXPECT_EQ(records(meta::nodes()).at(0).log_address(), "moved:1");
}

TEST_F(Registration, AWipedNodeReplacesItsOldId) {
  start(1, 3, 1);
  const NodeId old = nodes["n1"].id;
  process("n1").kill();
  start_node("n1", "n1", 99);
  world.run_for(1s);
  EXPECT_EQ(hosts["h0"].uplink->directory().node(old), nullptr);
  EXPECT_TRUE(hosts["h0"].uplink->directory().node(99)->up());
}

TEST_F(Registration, OnePoolCannotJoinUnderTwoNames) {
  start(1, 3, 0);
  start_node("copy", "copy", nodes["n0"].id);
  world.run_for(1s);
  EXPECT_EQ(nodes["copy"].refusal->code(), Code::kExists);
}

TEST_F(Registration, TotalsSurviveAHostsRestart) {
  start(1, 3, 1);
  hosts["h0"].report.set_written_bytes(1000);
  world.run_for(1s);
  process("h0").kill();
  start_host("h0", "h0");
  hosts["h0"].report.set_written_bytes(1);
  world.run_for(1s);
  EXPECT_EQ(ask(admin::kStatus).written_bytes(), 1001U);
}

TEST_F(View, AProcessWithARecentListOfGroupsIsSentOnlyThoseThatChanged) {
  start(1, 4, 1);
  world.run_for(5s);
  pb::Pulse pulse;
  pulse.set_want_view(true);
  pulse.set_groups_tag(ask(cluster::kPulse, pulse).groups_tag());
  const int before = hosts["h0"].uplink->directory().view().groups_size();

  start_node("n4", "n4");
  world.run_for(5s);
  pb::Group raised = records(meta::groups()).front();
  raised.set_version(raised.version() + 1);
  meta::Transaction transaction({process("operator").env(), store});
  transaction.put(meta::groups() / raised.id(), raised);
  world.run(process("operator"), transaction.commit());
  world.run_for(10s);

  pb::Pulse newcomer = pulse;
  newcomer.clear_groups_tag();
  const pb::PulseReply whole = ask(cluster::kPulse, newcomer);
  ASSERT_FALSE(whole.changed_groups_only());
  ASSERT_GT(whole.view().groups_size(), before);
  const pb::PulseReply changes = ask(cluster::kPulse, pulse);
  EXPECT_TRUE(changes.changed_groups_only());
  EXPECT_EQ(changes.view().groups_size(), whole.view().groups_size() - before + 1);
  pulse.set_groups_tag(1);
  EXPECT_EQ(ask(cluster::kPulse, pulse).view().groups_size(), whole.view().groups_size());

  const pb::ClusterView& followed = hosts["h0"].uplink->directory().view();
  ASSERT_EQ(followed.groups_size(), whole.view().groups_size());
  for (int i = 0; i < followed.groups_size(); ++i) {
    EXPECT_EQ(followed.groups(i).SerializeAsString(), whole.view().groups(i).SerializeAsString());
  }
}

TEST_F(View, TellsEachHostItsShareOfTheLogs) {
  start(2, 6, 3);
  world.run_for(1s);
  std::set<NodeId> first_choices;
  for (const auto& [name, host] : hosts) {
    const auto& logs = host.uplink->directory().view().logs();
    ASSERT_EQ(logs.size(), 3);
    first_choices.insert({logs[0], logs[1]});
  }
  EXPECT_GE(first_choices.size(), 5);
}

TEST_F(View, ShowsADeadOrFailedNodeEvenWhileEtcdIsDown) {
  start(2, 4, 1);
  EXPECT_EQ(nodes_up(), "n0 n1 n2 n3");
  store.available = false;
  process("n1").cut_power();
  nodes["n3"].failure = "a sync failed";
  world.run_for(2500ms);
  EXPECT_EQ(nodes_up(), "n0 n2");
}

TEST_F(View, AManagerThatIsCutOffPausedOrNewTakesNoNodeDown) {
  start(1, 3, 1);
  const auto stays_whole = [&](Duration time) {
    const Duration end = world.now() + time;
    world.run_until([&] { return world.now() >= end || nodes_up() != "n0 n1 n2"; });
    return nodes_up() == "n0 n1 n2";
  };
  process("m0").pause();
  world.run_for(10s);
  process("m0").resume();
  EXPECT_TRUE(stays_whole(5s));

  for (auto& [name, node] : nodes) world.wires().cut(process("m0"), *node.process);
  EXPECT_TRUE(stays_whole(10s));
  process("m0").kill();
  start_manager("m0");
  EXPECT_TRUE(stays_whole(10s));
  EXPECT_EQ(hosts["h0"].uplink->directory().view().nodes(0).pool_capacity_bytes(), kTiB);
  world.wires().heal_all();
  EXPECT_TRUE(stays_whole(10s));
}

TEST_F(View, ComesFromTheManagerThatHearsMost) {
  start(2, 3, 6);
  world.wires().cut(process("m0"), process("n2"));
  world.run_for(3s);
  for (const auto& [name, host] : hosts) EXPECT_EQ(nodes_up(name), "n0 n1 n2") << name;
}

TEST_F(View, ReachesTheHostsOfEveryManagerWithinAHeartbeatOrTwo) {
  start(3, 3, 9);
  ask(admin::kDrainNode, about<pb::MemberRequest>("n0"));
  world.run_for(400ms);
  for (const auto& [name, host] : hosts) {
    EXPECT_TRUE(host.uplink->directory().view().nodes(0).node().draining()) << name;
  }
}

TEST_F(View, IsNotSentAgainWhileNothingChanges) {
  start(1, 3, 20);
  const uint64_t before = world.wires().bytes_sent();
  world.run_for(10s);
  const uint64_t heartbeats = 23UL * 4 * 10;
  EXPECT_LT((world.wires().bytes_sent() - before) / heartbeats, 200U);
}

class Failover : public Site {
 protected:
  void SetUp() override {
    start(3, 3, 4);
    desktops(30, "h0");
    probe_counts().clear();
  }
  bool moves_within(Duration limit) {
    world.run_for(limit);
    return owned("h0") == 0;
  }
  static uint64_t orders() { return probe_counts()["manager.failover"]; }
};

TEST_F(Failover, SpreadsADeadHostsDisksOnceItHasBeenSilentLongEnough) {
  process("h0").cut_power();
  EXPECT_FALSE(moves_within(1200ms));
  EXPECT_TRUE(moves_within(700ms));
  EXPECT_EQ(orders(), 30U);
  for (const char* host : {"h1", "h2", "h3"}) EXPECT_NEAR(owned(host), 10, 2) << host;
}

class FailoverOfMany : public Site {};

TEST_F(FailoverOfMany, IsNotHeldUpByThousandsOfDisksThatAreStuck) {
  start(1, 3, 2);
  desktops(2100, "h0");
  for (const pb::Disk& each : records(meta::disks())) stuck.insert(each.id());
  process("h0").cut_power();
  world.run_for(5s);
  EXPECT_EQ(owned("h0"), 0);
}

TEST_F(Failover, GivesNoDiskToAHostThatDiedAMomentLater) {
  process("h0").cut_power();
  world.run_for(400ms);
  process("h1").cut_power();
  EXPECT_TRUE(moves_within(1500ms));
  EXPECT_EQ(orders(), 30U);
}

TEST_F(Failover, PassesOverAHostThatIsDrainedEvenAfterItsRestart) {
  for (const char* host : {"h1", "h2"}) ask(admin::kDrainHost, about<pb::MemberRequest>(host));
  auto cancel = about<pb::MemberRequest>("h2");
  cancel.set_cancel(true);
  ask(admin::kDrainHost, cancel);
  process("h1").kill();
  start_host("h1", "h1");
  world.run_for(5s);
  process("h0").cut_power();
  EXPECT_TRUE(moves_within(2s));
  EXPECT_EQ(owned("h1"), 0);
  EXPECT_NEAR(owned("h2"), 15, 2);

  world.run_for(20s);
  for (const char* host : {"h2", "h3"}) process(host).cut_power();
  world.run_for(3s);
  EXPECT_EQ(owned("h1"), 30);
}

TEST_F(Failover, IsNotHeldUpByANodeAndAManagerThatFreezeAtTheSameMoment) {
  for (const char* name : {"h0", "n1", "m0"}) process(name).pause();
  EXPECT_TRUE(moves_within(2s));
}

// The parameter changes every draw, and shifts the faults by so many milliseconds.
class FailoverAtAnyMoment : public Failover, public testing::WithParamInterface<int> {
 protected:
  FailoverAtAnyMoment() {
    for (int i = 0; i < GetParam(); ++i) world.random()();
  }
};
INSTANTIATE_TEST_SUITE_P(, FailoverAtAnyMoment, testing::Range(0, 250, 5));

TEST_P(FailoverAtAnyMoment, IsNotHeldUpByAManagerThatFreezesAsItBegins) {
  world.run_for(GetParam() * 1ms);
  process("h0").pause();
  world.run_for(1400ms);
  process("m1").pause();
  EXPECT_TRUE(moves_within(1200ms));
}

TEST_F(Failover, MovesTheDisksOfAHostThatReachesOnlyTheManagers) {
  for (auto& [name, node] : nodes) world.wires().cut(process("h0"), *node.process);
  EXPECT_TRUE(moves_within(2s));
}

TEST_F(Failover, MovesTheDisksOfAHostThatTooFewNodesHear) {
  for (const char* node : {"n0", "n1"}) world.wires().cut(process("h0"), process(node));
  EXPECT_FALSE(moves_within(4s));
  EXPECT_TRUE(moves_within(2s));
}

TEST_F(Failover, DoesNotCallANewHostFaintBeforeEveryNodeHasMetIt) {
  world.run_for(10s);
  for (const char* node : {"n0", "n1"}) world.wires().cut(process("h4"), process(node));
  start_host("h4", "h4");
  world.run_for(500ms);
  admin::require_success(attach({"golden"}, "h4"));
  world.run_for(1s);
  world.wires().heal_all();
  world.run_for(10s);
  EXPECT_EQ(orders(), 0U);
}

TEST_F(Failover, LeavesAHostThatOnlyTheManagersHaveLost) {
  for (const char* name : {"m0", "m1", "m2"}) world.wires().cut(process("h0"), process(name));
  world.run_for(1min);
  EXPECT_EQ(orders(), 0U);
}

TEST_F(Failover, IsNotSetOffByPausesOfManagersOrNodesOrByASlowStore) {
  const std::vector<std::vector<std::string>> groups = {
      {"m0", "m1", "m2"}, {"n0", "n1", "n2"}, {"n0", "n1"}, {"m0", "m1", "m2", "n0", "n1", "n2"}};
  for (const auto& group : groups) {
    for (const Duration pause : {Duration(1s), Duration(2s), Duration(20s)}) {
      for (const std::string& name : group) process(name).pause();
      world.run_for(pause);
      for (const std::string& name : group) process(name).resume();
      world.run_for(10s);
    }
  }
  store.latency = {500ms, 900ms};
  world.run_for(30s);
  EXPECT_EQ(orders(), 0U);
}

TEST_F(Failover, GivesAHostTimeToReturnAfterTheWholeClusterRestarts) {
  world.shut_down();
  for (const char* name : {"m0", "m1", "m2"}) start_manager(name);
  for (const char* name : {"n0", "n1", "n2"}) start_node(name, name);
  start_host("h1", "h1");
  EXPECT_FALSE(moves_within(25s));
  EXPECT_EQ(orders(), 0U);
  EXPECT_TRUE(moves_within(10s));
}

TEST_F(Failover, ResumesWhenEtcdReturns) {
  store.available = false;
  process("h0").kill();
  world.run_for(20s);
  store.available = true;
  EXPECT_TRUE(moves_within(4s));
}

TEST_F(Failover, HoldsBackADiskThatKillsItsHosts) {
  for (const char* name : {"h4", "h5", "h6"}) start_host(name, name);
  world.run_for(1s);
  poison = disk("desk-0007").id();
  process("h0").kill();
  world.run_for(14s);
  const auto alive = std::ranges::count_if(hosts, [](auto& each) { return each.second.uplink; });
  EXPECT_EQ(alive, 4);
  EXPECT_GT(probe_counts()["manager.disk_held_back"], 0U);
  const pb::ClusterStatus status = ask(admin::kStatus);
  size_t held = 0;
  for (const auto& [name, host] : hosts) held += host.uplink != nullptr ? 0 : owned(name);
  EXPECT_TRUE(status.DebugString().contains(fmt::format("the takeover of {} disk", held)))
      << status.DebugString();

  poison = 0;
  world.run_for(30s);
  for (const pb::Disk& each : records(meta::disks())) {
    EXPECT_TRUE(each.owner().empty() || hosts[each.owner()].uplink) << each.name();
  }
}

TEST_F(Failover, ManagersThatRestartGoOnHoldingBackSuchADisk) {
  for (const char* name : {"h4", "h5", "h6"}) start_host(name, name);
  world.run_for(1s);
  const auto alive = [&] {
    return std::ranges::count_if(hosts, [](auto& each) { return each.second.uplink; });
  };
  poison = disk("desk-0007").id();
  process("h0").kill();
  // Disks that only kept it company are held back too, and perhaps sooner.
  world.run_until([&] {
    return std::ranges::any_of(records(meta::all_owned()), [&](const pb::DiskRef& owned) {
      return owned.disk() == poison && owned.held_until() != 0;
    });
  });
  ASSERT_EQ(alive(), 4);
  for (const char* name : {"m0", "m1", "m2"}) {
    process(name).kill();
    start_manager(name);
  }
  world.run_for(9s);
  EXPECT_EQ(alive(), 4);

  // The next death doubles the wait, as if they had never stopped.
  world.run_until([&] { return alive() == 3; });
  world.run_for(20s);
  EXPECT_EQ(alive(), 3);
  poison = 0;
  world.run_for(30s);
  EXPECT_TRUE(hosts[disk("desk-0007").owner()].uplink);
}

// The first host to be given the disk has died, and no manager has judged that yet.
TEST_F(Failover, ManagersThatRestartInTheMiddleKeepTheCount) {
  for (const char* name : {"h4", "h5", "h6"}) start_host(name, name);
  world.run_for(1s);
  const auto alive = [&] {
    return std::ranges::count_if(hosts, [](auto& each) { return each.second.uplink; });
  };
  poison = disk("desk-0007").id();
  process("h0").kill();
  world.run_until([&] { return alive() == 5; });
  for (const char* name : {"m0", "m1", "m2"}) {
    process(name).kill();
    start_manager(name);
  }
  world.run_until([] { return probe_counts()["manager.disk_held_back"] > 0; });
  EXPECT_EQ(alive(), 4) << "as with no restart";
}

class Restore : public Site {
 protected:
  bool deletion_stopped() const {
    return records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).at(0).deletion_stopped();
  }
  // As an operator may, with etcd's own tool.
  void restore() { ++store_id; }
  void recover() {
    world.run_for(2s);
    world.run(process("operator"), sim::recover_from(network, "m0:1", store.save(), true), 5min);
  }

  sim::OpenHandshake handshake;
  rpc::Network network{process("operator").env(), handshake};
};

TEST_F(Restore, StopsDeletionAndLeapsEveryTermBeforeAnyRequestIsServed) {
  start(2, 3, 0);
  create("a");
  world.shut_down();
  restore();
  start_manager("m0");
  start_manager("m1");
  EXPECT_THROW(create("b"), Error);
  recover();
  create("b");
  EXPECT_TRUE(deletion_stopped());
  EXPECT_GT(disk("a").term(), 1'000'000U);
  EXPECT_GT(disk("a").snapshots_taken(), 1'000'000U);
  for (const pb::Layer& layer : records(meta::layers())) {
    EXPECT_EQ(layer.term() > 1'000'000U, layer.id() == disk("a").layer());
  }
  EXPECT_NE(ask(admin::kStatus).health(), "ok");

  for (const char* name : {"n0", "n1"}) start_node(name, name);
  world.run_for(1s);
  ask(admin::kResumeDeletion);
  world.run_for(10s);
  EXPECT_FALSE(deletion_stopped());
}

TEST_F(Restore, IsAcceptedThoughGroupsAreMadeDuringTheCommand) {
  start(1, 3, 0);
  restore();
  recover();
  world.run_for(3s);
  ASSERT_TRUE(deletion_stopped());
  const size_t groups = records(meta::groups()).size();
  // The command waits a second for this one.
  nodes["n2"].process->kill();
  for (const char* name : {"n3", "n4"}) start_node(name, name);
  ask(admin::kResumeDeletion);
  EXPECT_GT(records(meta::groups()).size(), groups);
  EXPECT_FALSE(deletion_stopped());
}

TEST_F(Restore, IsNoticedToGoBackTheMomentAfterItWasAccepted) {
  start(1, 3, 0);
  restore();
  recover();
  world.run_for(3s);
  ASSERT_TRUE(deletion_stopped());
  sim::MemoryStore::Copy old = store.save();
  ask(admin::kResumeDeletion);
  create("last");
  store.put_back(std::move(old));
  world.run_for(5s);
  EXPECT_TRUE(records(meta::Prefix<pb::Lineage>{"lineage"}).at(0).unasked());
}

TEST_F(Restore, LeapsEachCounterOnceHoweverManyManagersSeeIt) {
  start(3, 3, 0);
  desktops(500);
  world.shut_down();
  restore();
  std::map<std::string, int> leaps;
  store.on_commit = [&](const pb::CommitRequest& commit) {
    for (const pb::Entry& put : commit.puts()) {
      pb::Disk disk;
      if (put.key().starts_with(meta::disks().text)) meta::decode_value(put, disk);
      if (disk.term() >= meta::first_count(1)) ++leaps[put.key()];
    }
  };
  for (const char* name : {"m0", "m1", "m2"}) start_manager(name);
  recover();
  world.run_for(10s);
  store.on_commit = nullptr;
  EXPECT_EQ(leaps.size(), 501);
  for (const auto& [key, times] : leaps) ASSERT_EQ(times, 1);
}

TEST_F(Restore, IsNotFoundAgainBecauseOfAProcessThatOutlivedIt) {
  const ProbeCount reached("manager.metadata_went_back");
  start(1, 3, 1);
  cluster::Directory& directory = hosts["h0"].uplink->directory();
  pb::ClusterView from_the_future = directory.view();
  from_the_future.set_revision(store.revision() + 1000);
  directory.update(from_the_future);
  restore();
  recover();
  world.run_for(3s);
  EXPECT_TRUE(deletion_stopped());
  ask(admin::kResumeDeletion);
  world.run_for(10s);
  EXPECT_FALSE(deletion_stopped());
  EXPECT_EQ(reached(), 1);
  EXPECT_LE(directory.view().revision() - meta::base_of_leap(directory.view().leap()),
            store.revision());
  EXPECT_GT(directory.view().leap(), 0);
}

// A recovery begins beyond every earlier revision. A leap of release 0.8.4 does not.
TEST_F(Restore, NorIfItsRevisionsAreStillBelowThoseThatItSaw) {
  const ProbeCount reached("manager.metadata_went_back");
  start(1, 3, 1);
  process("h0").pause();
  cluster::Directory& directory = hosts["h0"].uplink->directory();
  pb::ClusterView from_the_future = directory.view();
  from_the_future.set_revision(store.revision() + 1000);
  pb::Lineage leapt = records(meta::Prefix<pb::Lineage>{meta::lineage_key().text}).at(0);
  leapt.set_leap(15);
  leapt.set_leaping(true);
  pb::CommitRequest change;
  pb::Entry& put = *change.add_puts();
  put.set_key(meta::lineage_key().text);
  put.set_value(meta::encode_value(1, leapt));
  store.commit_now(change);
  world.run_for(3s);
  ASSERT_TRUE(deletion_stopped());
  directory.update(from_the_future);
  process("h0").resume();
  world.run_for(10s);
  EXPECT_EQ(reached(), 0);
  EXPECT_EQ(directory.view().leap(), 15);
}

TEST_F(Restore, IsNotSuspectedForAStaleRead) {
  start(1, 3, 1);
  const Revision old = store.revision();
  create("a");
  store.stale_at = old;
  world.run_for(2s);
  store.stale_at.reset();
  world.run_for(3s);
  EXPECT_FALSE(deletion_stopped());
}

TEST_F(Restore, IsNoticedFromTheRevisionsThatOtherProcessesHaveSeen) {
  const ProbeCount reached("manager.metadata_went_back");
  start(1, 3, 1);
  desktops(3);
  world.run_for(10s);
  EXPECT_FALSE(deletion_stopped());
  pb::ClusterView from_the_future = hosts["h0"].uplink->directory().view();
  from_the_future.set_revision(store.revision() + 1000);
  hosts["h0"].uplink->directory().update(from_the_future);
  world.run_for(3s);
  EXPECT_GT(reached(), 0);
  // Nobody chose the older disks.
  EXPECT_EQ(ask(admin::kStatus).health(), "unavailable");
  const Revision marked = store.revision();
  EXPECT_THROW(create("a"), Error);
  EXPECT_THROW(ask(admin::kResumeDeletion), Error);
  EXPECT_EQ(store.revision(), marked);
}

}  // namespace
}  // namespace millpond::manager
