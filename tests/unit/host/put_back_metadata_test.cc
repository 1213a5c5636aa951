// The metadata comes back old, as when etcd's volume is rolled back.
#include <gmock/gmock.h>

#include "node/drive/watched_file.h"
#include "protocol/cluster/methods.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"
#include "unit/host/going_back.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class PutBackMetadata : public Site {
 protected:
  using Site::Site;
  using Copy = sim::MemoryStore::Copy;

  void restart_with(Copy copy, const std::vector<sim::Member*>& members) {
    for (sim::Member* member : members) member->process.cut_power();
    cluster.store().put_back(std::move(copy));
    for (sim::Member* member : members) cluster.start(*member);
  }
  void restart_all_with(Copy copy) { restart_with(std::move(copy), cluster.members()); }
  std::string problems() {
    const pb::ClusterStatus status = command(admin::kStatus, admin::health_request());
    std::string text;
    for (const pb::Problem& each : status.problems())
      text += each.why() + ": " + each.action() + "\n";
    return text;
  }
  // The site's own client would keep trying until the metadata is recovered.
  template <class Request, class Reply>
  bool is_carried_out(rpc::Method<Request, Reply> method, Request request = {}) {
    admin::Client hasty(stage.network, cluster.manager_addresses());
    return world.run(stage.process, attempt(hasty.call(method, std::move(request))), 1min)
        .has_value();
  }
  void expect_alarm() {
    world.run_for(5s);
    EXPECT_THAT(problems(), testing::HasSubstr("has gone back in time"));
  }
  void write_noise(Client& guest, int times) {
    for (int i = 0; i < times; ++i) {
      Bytes noise = Bytes::allocate(16 * kBlockBytes);
      for (size_t at = 0; at < noise.size(); ++at) noise.mutable_data()[at] = stage.env.random();
      const uint64_t offset = i % 64 * noise.size();
      guest.write_bytes(offset, std::move(noise));
    }
  }
  Copy copy_when_detached() {
    client->write(0, 1);
    client->say_goodbye();
    detach();
    world.run_for(3s);
    return cluster.store().save();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, PutBackMetadata, kSeeds);

TEST_P(PutBackMetadata, IsNoticedIfItLacksOnlyTheLastCommand) {
  Copy old = copy_when_detached();
  create("last");
  restart_all_with(std::move(old));
  expect_alarm();
}

TEST_P(PutBackMetadata, IsNoticedIfItLacksOnlyTheEpochOfTheLastWrite) {
  Copy old = copy_when_detached();
  open(0)->write(0, 2);
  restart_all_with(std::move(old));
  expect_alarm();
}

TEST_P(PutBackMetadata, IsNoticedThoughOneNodeWasFrozenAndAnotherStaysDown) {
  Copy old = copy_when_detached();
  first->process.pause();
  create("last");
  first->process.resume();
  restart_all_with(std::move(old));
  second->process.kill();
  expect_alarm();
}

TEST_P(PutBackMetadata, IsNoticedThoughTheNextCommitMakesUpItsRevision) {
  copy_when_detached();
  const auto commit = [&](uint64_t ticket) {
    pb::CommitRequest request;
    request.add_puts()->set_key((meta::tickets() / ticket).text);
    request.mutable_puts(0)->set_value(meta::encode_value(1, pb::Ticket()));
    rpc::Caller& peer = stage.network.peer(cluster.manager_addresses()[0]);
    std::ignore = world.run(stage.process, attempt(peer.call(cluster::kCommit, request, 5s)));
  };
  Copy old = cluster.store().save();
  commit(1);
  cluster.store().put_back(std::move(old));
  commit(2);
  expect_alarm();
}

TEST_P(PutBackMetadata, HoldsUpOnlyOneCommandWhileNoNodeAnswers) {
  for (sim::Member* node : nodes()) wires.cut(manager(), node->process);
  create("a");
  const Duration began = world.now();
  create("b");
  EXPECT_LT(world.now() - began, 100ms);
}

TEST_P(PutBackMetadata, LeavesACommandOpenUnlessTwoNodesNoteIt) {
  const auto make = [&](const std::string& name) {
    pb::CreateDiskRequest request;
    request.mutable_intent()->set_must_be_noted(true);
    request.set_name(name);
    request.set_size(kMiB);
    return try_command(admin::kCreateDisk, request);
  };
  wires.cut(manager(), first->process);
  EXPECT_TRUE(make("noted"));
  wires.cut(manager(), second->process);
  const auto unnoted = make("unnoted");
  ASSERT_FALSE(unnoted);
  EXPECT_TRUE(is_left_open(unnoted.error()));
  EXPECT_NE(record("unnoted").id(), 0);

  pb::RemoveRequest removal;
  removal.mutable_intent()->set_must_be_noted(true);
  removal.add_names("noted");
  removal.add_names("absent");
  const pb::Outcomes outcomes = command(admin::kRemoveDisks, removal);
  EXPECT_TRUE(says_left_open(outcomes.outcomes(0).error()));
  EXPECT_EQ(outcomes.outcomes(1).code(), static_cast<uint32_t>(Code::kNotFound));

  wires.heal_all();
  EXPECT_TRUE(make("noted-again"));
}

TEST_P(PutBackMetadata, IsNotServedForAMomentByAManagerThatRestartsWithIt) {
  Copy old = copy_when_detached();
  client = open(0);
  client->write(0, 2);
  world.run_for(3s);
  std::vector<sim::Member*> restarted = cluster.members(sim::Role::kHost);
  restarted.push_back(cluster.members(sim::Role::kManager)[0]);
  bool has_served = false;
  cluster.store().on_commit = [&](const pb::CommitRequest& request) {
    for (const pb::Entry& put : request.puts()) {
      has_served |=
          put.key().starts_with(meta::hosts().text) &&
          !cluster.store().records(meta::Prefix<pb::Cluster>{"cluster"})[0].deletion_stopped();
    }
  };
  restart_with(std::move(old), restarted);
  expect_alarm();
  cluster.store().on_commit = nullptr;
  EXPECT_FALSE(has_served);
}

// The nodes that knew of the last epoch, and have its write, are still down.
TEST_P(PutBackMetadata, IsNotServedBeforeANodeThatKnowsBetterHasStarted) {
  const std::array others{&cluster.add(sim::Role::kNode), &cluster.add(sim::Role::kNode)};
  world.run_for(10s);
  copy_when_detached();
  // So the others are given the metadata's copy.
  for (sim::Member* node : {first, second}) node->process.cut_power();
  world.run_for(5s);
  Copy old = cluster.store().save();
  for (sim::Member* node : others) node->process.cut_power();
  for (sim::Member* node : {first, second}) cluster.start(*node);
  world.run_for(5s);
  open(0)->write(0, 2);
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  cluster.store().put_back(std::move(old));
  for (sim::Member* member : cluster.members()) {
    if (std::ranges::count(nodes(), member) == 0) cluster.start(*member);
  }
  world.run_for(5s);
  EXPECT_FALSE(try_open(0));
  for (sim::Member* node : nodes()) cluster.start(*node);
  expect_alarm();
}

TEST_P(PutBackMetadata, IsRuledOutOnlyByTheOperatorIfAPowerCutLeavesTwoOfFiveNodesDown) {
  const std::array others{&cluster.add(sim::Role::kNode), &cluster.add(sim::Role::kNode)};
  world.run_for(10s);
  restart_all_with(cluster.store().save());
  for (sim::Member* node : others) node->process.cut_power();
  world.run_for(5s);
  EXPECT_THAT(problems(), testing::ContainsRegex("nodes node3, node4.*start-without node3 node4"));
  pb::TrustRequest trust;
  trust.add_machines("node0");
  EXPECT_EQ(try_command(admin::kTrustMetadata, trust).error().code(), Code::kNotFound);
  trust.add_machines("node3");
  command(admin::kTrustMetadata, trust);
  create("new");
  open(0, "new")->write(0, 1);
}

TEST_P(PutBackMetadata, IsNotSuspectedIfAPowerCutKillsANodeAndTearsAnothersNote) {
  world.run_for(10s);
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  second->pool().flip_bit(drive::kNoteBlock * kBlockBytes);
  for (sim::Member* member : cluster.members()) {
    if (member != first) cluster.start(*member);
  }
  world.run_for(30s);
  create("new");
}

// The notes of the nodes that hold the copy are up to a second older than it.
TEST_P(PutBackMetadata, IsNotServedByANewManagerThoughOnlyTheCopiesKnowBetter) {
  Copy old = copy_when_detached();
  create("last");
  for (sim::Member* node : nodes()) wires.cut(node->process, manager());
  restart_with(std::move(old), cluster.members(sim::Role::kManager));
  bool has_started = false;
  cluster.store().on_commit = [&](const pb::CommitRequest& /*request*/) {
    has_started |= !cluster.store().records(meta::Prefix<pb::Lineage>{"lineage"})[0].has_refuted();
  };
  wires.heal_all();
  expect_alarm();
  cluster.store().on_commit = nullptr;
  EXPECT_FALSE(has_started);
}

TEST_P(PutBackMetadata, IsNotRuledOutByANodeWhoseCopyIsDamaged) {
  world.run_for(10s);
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  damage_copy_on(*second, /*spare_last=*/true);
  for (sim::Member* member : cluster.members()) {
    if (member != first) cluster.start(*member);
  }
  world.run_for(10s);
  EXPECT_THAT(problems(), testing::HasSubstr("has not been confirmed by nodes"));
}

// As a manager of 0.8.4 leaves a backup that it has restored.
TEST_P(PutBackMetadata, ThatHasLeaptWithNoRecoveryDisplacesNoCopy) {
  Copy old = copy_when_detached();
  create("last");
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  cluster.store().put_back(std::move(old));
  pb::Lineage leapt;
  leapt.set_cluster(cluster.store().records(meta::Prefix<pb::Cluster>{"cluster"}).at(0).id());
  leapt.set_leap(15);
  leapt.set_leaping(true);
  pb::CommitRequest change;
  pb::Entry& put = *change.add_puts();
  put.set_key(meta::lineage_key().text);
  put.set_value(meta::encode_value(1, leapt));
  cluster.store().commit_now(change);
  for (sim::Member* member : cluster.members()) cluster.start(*member);
  expect_alarm();
  EXPECT_FALSE(recover().forced());
  EXPECT_NE(record("last").id(), 0);
}

TEST_P(PutBackMetadata, IsNotSuspectedForNodesThatWereRebuiltOrForOneMore) {
  const std::array others{&cluster.add(sim::Role::kNode), &cluster.add(sim::Role::kNode)};
  world.run_for(10s);
  for (sim::Member* node : others) {
    node->process.cut_power();
    world.run_for(plan.repair_delay + 30s);
  }
  restart_all_with(cluster.store().save());
  for (sim::Member* node : {others[0], others[1], first}) node->process.cut_power();
  world.run_for(5s);
  create("new");
  open(0, "new")->write(0, 1);
}

TEST_P(PutBackMetadata, IsNotSuspectedOfAStoreThatHasEverythingAfterManyStarts) {
  for (int i = 0; i < 70; ++i) {
    create(fmt::format("d{}", i));
    restart(*cluster.members(sim::Role::kManager)[0]);
    if (i == 0) spare->process.cut_power();
  }
  restart_all_with(cluster.store().save());
  world.run_for(5s);
  EXPECT_FALSE(command(admin::kStatus, {}).deletion_stopped());
}

TEST_P(PutBackMetadata, OfAnotherClusterTakesNothingFromRunningNodes) {
  client->write(0, 1);
  const std::vector<sim::Member*> managers = cluster.members(sim::Role::kManager);
  Copy own = cluster.store().save();
  managers[0]->knows_cluster = false;
  for (sim::Member* member : cluster.members()) wires.cut(member->process, manager());
  restart_with({.revision = own.revision + 1000, .compacted = 0}, managers);
  world.run_for(1s);
  wires.heal_all();
  world.run_for(1min);
  EXPECT_THAT(problems(), testing::HasSubstr("put its data back"));
  restart_all_with(std::move(own));
  world.run_for(5s);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(PutBackMetadata, ThatIsEmptyBecomesNoNewClusterUnderARunningOne) {
  cluster.store().put_back({.revision = 1, .compacted = 0});
  world.run_for(10s);
  EXPECT_THAT(problems(), testing::HasSubstr("it is empty"));
  EXPECT_THAT(cluster.store().records(meta::nodes()), testing::IsEmpty());
  client->write(0, 1);
}

TEST_P(PutBackMetadata, IsRecoveredWithTheWritesOfAnOwnerThatItHadForgotten) {
  create("removed");
  Copy old = copy_when_detached();
  pb::RemoveRequest removal;
  removal.add_names("removed");
  command(admin::kRemoveDisks, removal);
  client = open(0);
  client->write(0, 2);
  cluster.store().put_back(std::move(old));
  expect_alarm();
  client->write(1, 3);
  EXPECT_EQ(try_open(1), nullptr);

  EXPECT_EQ(recover().disks(), 1);
  EXPECT_EQ(cluster.store().records(meta::disk_names()).size(), 1);
  client->say_goodbye();
  client = open(1);
  EXPECT_EQ(client->read(0), 2);
  EXPECT_EQ(client->read(1), 3);
}

TEST_P(PutBackMetadata, IsNotRecoveredFromALongerBranchThatNeverCounted) {
  Copy old = copy_when_detached();
  spare->process.cut_power();
  create("last");
  restart_all_with(std::move(old));
  for (sim::Member* node : {first, second}) node->process.cut_power();
  // Each start is a revision.
  for (int i = 0; i < 10; ++i) {
    world.run_for(2s);
    command(admin::kTrustMetadata, {});
    world.run_for(2s);
    restart(*cluster.members(sim::Role::kManager)[0]);
  }
  for (sim::Member* node : {first, second}) cluster.start(*node);
  expect_alarm();
  const uint64_t forks = probe_counts()["recovery.two_branches"];
  recover();
  EXPECT_GT(probe_counts()["recovery.two_branches"], forks);
  EXPECT_NE(record("last").id(), 0);
}

TEST_P(PutBackMetadata, LosesNoLoggedWriteOfAnOwnerThatItKnows) {
  client->write(0, 1);
  Copy old = cluster.store().save();
  create("last");
  cluster.store().put_back(std::move(old));
  client->write(0, 2);
  expect_alarm();
  recover();
  EXPECT_EQ(open(1, attach(1, true))->read(0), 2);
}

// Another manager's commit takes the destage's revision, before this one's watch has told of it.
TEST_P(PutBackMetadata, LosesNoWriteWhoseDestageItUndoesBeforeThatIsCopied) {
  sim::MemoryStore& store = cluster.store();
  client->write(0, 1);
  Copy before = store.save();
  bool is_undone = false;
  const auto undo = [&] {
    store.put_back(before);
    pb::CommitRequest other;
    other.add_puts()->set_key((meta::tickets() / uint64_t{1}).text);
    other.mutable_puts(0)->set_value(meta::encode_value(1, pb::Ticket()));
    store.commit_now(other);
  };
  const auto usual = store.on_commit;
  store.on_commit = [&](const pb::CommitRequest& commit) {
    usual(commit);
    if (record().destaged() == 0 && !is_undone) {
      before = store.save();
    } else if (!std::exchange(is_undone, true)) {
      world.after(0ns, undo);
    }
  };
  EXPECT_TRUE(eventually([&] { return is_undone; }, 5min));
  world.run_for(5s);
  store.on_commit = usual;
  host(0).kill();
  EXPECT_EQ(open(1, attach(1, true))->read(0), 1);
}

TEST_P(PutBackMetadata, LosesNoWriteOfAnOwnerThatItLacks) {
  Copy old = copy_when_detached();
  client = open(0);
  client->write(0, 2);
  cluster.store().put_back(std::move(old));
  client->write(0, 3);
  expect_alarm();
  recover();
  EXPECT_EQ(open(1, attach(1, true))->read(0), 3);
}

TEST_P(PutBackMetadata, IsNotedByNodesWhoseOwnLooksAreStuck) {
  Copy old = copy_when_detached();
  // Each node's next look waits for its timeout.
  cluster.store().timeout = 5s;
  cluster.store().available = false;
  world.run_for(1100ms);
  cluster.store().available = true;
  const Duration began = world.now();
  create("last");
  EXPECT_LT(world.now() - began, 500ms);
  restart_all_with(std::move(old));
  expect_alarm();
}

TEST_P(PutBackMetadata, ListsNodesThatHaveRestartedSinceAndRunOn) {
  Copy old = copy_when_detached();
  for (sim::Member* node : nodes()) restart(*node);
  world.run_for(5s);
  cluster.store().put_back(std::move(old));
  expect_alarm();
  recover();
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).health() == "ok"; }));
}

TEST_P(PutBackMetadata, LeavesNoCopyBehindOnceTheNewestIsBack) {
  sim::Member& fourth = cluster.add(sim::Role::kNode);
  world.run_for(10s);
  Copy old = cluster.store().save();
  create("data", 8192);
  client = open(0, "data");
  for (uint64_t i = 0; i < 16; ++i)
    ASSERT_TRUE(client->succeeds(client->send_write(i * 256, 1, 256)));
  snapshot("data@s");
  world.run_for(1s);
  Copy newest = cluster.store().save();
  restart_all_with(std::move(old));
  expect_alarm();
  EXPECT_FALSE(is_carried_out(admin::kCheck));
  world.run_for(20s);
  restart_all_with(std::move(newest));
  world.run_for(10s);

  for (const sim::Member* node : {first, &fourth}) {
    pb::MemberRequest drain;
    drain.set_name(node->name());
    command(admin::kDrainNode, drain);
  }
  world.run_for(2min);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.name() == first->name() || node.name() == fourth.name())
      EXPECT_EQ(node.pool().used_bytes(), 0);
  }
}

TEST_P(PutBackMetadata, LeavesNoTraceOnceTheNewestIsBack) {
  create("busy");
  Copy old = cluster.store().save();
  // The logs turn over, so they cannot show that an idle disk has had no write.
  const std::unique_ptr<Client> busy = open(1, "busy");
  write_noise(*busy, 400);
  busy->write(0, 7);
  world.run_for(3s);
  Copy newest = cluster.store().save();
  restart_all_with(std::move(old));
  expect_alarm();

  restart_all_with(std::move(newest));
  world.run_for(5s);
  EXPECT_EQ(open(0)->read(0), 0);
  EXPECT_EQ(open(1, "busy")->read(0), 7);
  EXPECT_EQ(record().loss(), "");
}

class RestoredMetadata : public PutBackMetadata {
 protected:
  RestoredMetadata() : PutBackMetadata(256 * kMiB, 32 * kMiB) {}

  void restore_after_a_power_cut(Copy backup) {
    restart_all_with({.revision = 1});
    go_back_to(stage, std::move(backup), Hosts::kRestart);
    world.run_for(10s);
  }
  void turn_logs_over(Client& guest) {
    write_noise(guest, static_cast<int>(2 * plan.log_bytes / (16 * kBlockBytes)));
  }
  uint64_t logged_bytes() {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    uint64_t most = 0;
    for (const pb::NodeStatus& node : status.nodes())
      most = std::max(most, node.log().used_bytes());
    return most;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RestoredMetadata, kSeeds);

TEST_P(RestoredMetadata, IsNotAcceptedWhileAForgottenOwnerCanStillWrite) {
  Copy old = copy_when_detached();
  client = open(0);
  client->write(0, 2);
  for (sim::Process* process : {&host(0), &first->process, &second->process}) {
    wires.cut(*process, manager());
  }
  wires.cut(host(0), spare->process);
  go_back_to(stage, std::move(old));
  client->write(0, 3);
  const auto refused = try_command(admin::kResumeDeletion, {});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().what(), testing::HasSubstr(first->name()));

  wires.heal_all();
  wires.cut(host(0), manager());
  command(admin::kResumeDeletion, {});
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
}

TEST_P(RestoredMetadata, KeepsOfALaterDiskOnlyWhatHadNotBeenDestaged) {
  Copy backup = copy_when_detached();
  create("later");
  client = open(0, "later");
  write_noise(*client, 160);
  snapshot("later@s");
  world.run_for(300ms);
  write_noise(*client, 20);
  world.run_for(1500ms);
  const uint64_t tail = logged_bytes();
  ASSERT_GT(tail, kMiB);
  // One copy's worth, and more than the slack below.
  ASSERT_GT(command(admin::kStatus, {}).unsettled_bytes(), 3 * kMiB);

  restore_after_a_power_cut(std::move(backup));
  ASSERT_TRUE(command(admin::kStatus, {}).deletion_stopped());
  EXPECT_GE(logged_bytes(), tail);
  EXPECT_LT(logged_bytes(), tail + 2 * kMiB);
}

TEST_P(RestoredMetadata, ThatIsOnlyTriedFreesNoWriteThatANewerBackupNeeds) {
  client->write(2, 6);
  create("e");
  Copy older = cluster.store().save();
  const std::unique_ptr<Client> other = open(0, "e");
  other->write(0, 7);
  Copy newer = cluster.store().save();

  restore_after_a_power_cut(std::move(older));
  detach();
  turn_logs_over(*open(0, "e"));
  world.run_for(40s);
  restore_after_a_power_cut(std::move(newer));
  command(admin::kResumeDeletion, {});
  ProcessName afresh = sim::kOldProgram;
  ++afresh.pid;
  // Logs that have turned over cannot show that nothing came after what they have kept.
  for (const char* name : {"d", "e"}) {
    ASSERT_FALSE(try_open_as_tool(0, name, afresh));
    pb::AcceptLossRequest request;
    request.set_name(name);
    command(admin::kAcceptLoss, request);
  }
  ++afresh.pid;
  EXPECT_EQ(open_as_tool(0, "d", afresh)->read(2), 6);
  EXPECT_EQ(open_as_tool(0, "e", afresh)->read(0), 7);
}

TEST_P(RestoredMetadata, TakesWritesBesideThoseThatItKeepsAndFreesThemOnceItIsAccepted) {
  Copy backup = copy_when_detached();
  client = open(0);
  write_noise(*client, 20);
  restore_after_a_power_cut(std::move(backup));
  client = open(0);
  turn_logs_over(*client);
  client->say_goodbye();
  detach();
  EXPECT_GT(logged_bytes(), kMiB);
  command(admin::kResumeDeletion, {});
  world.run_for(40s);
  EXPECT_EQ(logged_bytes(), 0);
}

TEST_P(RestoredMetadata, ShouldTakeWritesThoughALaterDiskHadFilledTheLogs) {
  Copy backup = copy_when_detached();
  create("later");
  client = open(0, "later");
  delay_destage(10min);
  for (int i = 0; i < 200 && logged_bytes() < 23 * kMiB + 256 * kKiB; ++i) {
    client->succeeds(client->send_write(0, 1, 64));
  }
  delay_destage(1ms);
  restore_after_a_power_cut(std::move(backup));
  client = open(0);
  Client::Ticket last = 0;
  uint64_t written = 0;
  do {
    last = client->send_write(0, 2, 64);
  } while (client->succeeds(last, 10s) && (written += 64 * kBlockBytes) < plan.log_bytes);
  const bool is_written = client->has_succeeded(last);
  command(admin::kResumeDeletion, {});
  ASSERT_TRUE(client->succeeds(last));
  expect_to_fail("no write waits for the operator", is_written);
}

}  // namespace
}  // namespace millpond::host
