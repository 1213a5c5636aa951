// `metadata recover`, after etcd has been emptied.
#include "protocol/admin/problems.h"
#include "protocol/admin/recovery.h"

#include <gmock/gmock.h>

#include "manager/store/rebased_store.h"
#include "protocol/admin/credentials.h"
#include "protocol/cluster/history.h"
#include "protocol/meta/keys.h"
#include "unit/host/going_back.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class LostMetadata : public Site {
 protected:
  void lose_etcd_and(const std::vector<sim::Member*>& down = {}) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    cluster.store().wipe();
    for (sim::Member* member : cluster.members()) {
      if (std::ranges::count(down, member) == 0) cluster.start(*member);
    }
  }
  std::string refusal_to_recover() {
    const Result<pb::RecoverReply> reply = try_recover();
    return reply ? "" : reply.error().what();
  }
  bool becomes_healthy() {
    return eventually([&] { return command(admin::kStatus, {}).health() == "ok"; }, 1min);
  }
  std::vector<std::string> snapshots() {
    pb::DiskInfoRequest request;
    request.set_name("d");
    const pb::SnapshotList list = command(admin::kListSnapshots, request);
    std::vector<std::string> names;
    for (const pb::SnapshotInfo& each : list.snapshots()) names.push_back(each.name());
    return names;
  }
  // Only `first` and `second` have the disk "last".
  void leave_spare_behind() {
    spare->process.cut_power();
    world.run_for(3s);
    create("last");
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostMetadata, kSeeds);

TEST_P(LostMetadata, ComesBackWithEveryWriteSnapshotAndCloneThoughANodeIsLostToo) {
  for (const auto& [value, name] : {std::pair{1, "z"}, {2, "a"}, {3, "m"}}) {
    client->write(0, value);
    snapshot(std::string("d@") + name);
  }
  make_clone("d@a", "clone");
  open(1, "clone")->write(1, 5);
  client->write(0, 4);
  lose_etcd_and({first});
  wipe(*first);
  ASSERT_TRUE(eventually([&] {
    return admin::has_problem(command(admin::kStatus, admin::health_request()), "metadata-lost");
  }));

  EXPECT_THAT(recover().unheard(), ElementsAre(first->name()));
  EXPECT_THAT(snapshots(), ElementsAre("z", "a", "m"));
  EXPECT_EQ(open(0)->read(0), 4);
  EXPECT_EQ(open(2, "d@z")->read(0), 1);
  const std::unique_ptr<Client> clone = open(1, "clone");
  EXPECT_EQ(clone->read(0), 2);
  EXPECT_EQ(clone->read(1), 5);
  EXPECT_TRUE(becomes_healthy());
}

TEST_P(LostMetadata, IsServedThoughTheCopyLacksTheRecordThatItWasMade) {
  client->write(0, 1);
  pb::CommitRequest commit;
  commit.add_erases(cluster::history_key().text);
  cluster.store().commit_now(commit);
  create("later");
  lose_etcd_and();
  // By the time that it is served, a manager would have added the record too.
  std::vector<std::string> keys;
  const auto usual = cluster.store().on_commit;
  cluster.store().on_commit = [&](const pb::CommitRequest& each) {
    for (const pb::Entry& put : each.puts()) keys.push_back(put.key());
    usual(each);
  };
  recover();
  cluster.store().on_commit = usual;
  EXPECT_LT(std::ranges::find(keys, cluster::history_key().text),
            std::ranges::find(keys, meta::cluster_key().text));
  EXPECT_EQ(open(0)->read(0), 1);
  EXPECT_TRUE(becomes_healthy());
}

TEST_P(LostMetadata, IsNotCalledRecoveredIfEtcdIsPutBackWhileItIsFilled) {
  client->write(0, 1);
  lose_etcd_and();
  sim::MemoryStore& store = cluster.store();
  sim::MemoryStore::Copy unfilled;
  bool is_undone = false;
  const auto usual = store.on_commit;
  store.on_commit = [&](const pb::CommitRequest& commit) {
    usual(commit);
    if (store.records(meta::disks()).empty()) {
      unfilled = store.save();
    } else if (!std::exchange(is_undone, true)) {
      world.after(0ns, [&] { store.put_back(unfilled); });
    }
  };
  const std::string refusal = refusal_to_recover();
  store.on_commit = usual;
  ASSERT_THAT(refusal, HasSubstr("run this again"));
  recover();
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(LostMetadata, InterruptsNoRunningGuestHoweverOften) {
  for (uint8_t round = 1; round <= 3; ++round) {
    cluster.store().wipe();
    client->write(round, round);
    recover();
    client->write(0, round);
    snapshot(fmt::format("d@s{}", round));
    EXPECT_EQ(open(1, fmt::format("d@s{}", round))->read(round), round);
  }
  EXPECT_EQ(client->read(0), 3);
  EXPECT_TRUE(becomes_healthy());
}

TEST_P(LostMetadata, HasACopyThatHoldsUpOpeningsButNoGuestWhileEveryPoolStalls) {
  create("other");
  for (sim::Member* node : nodes()) delay_writes(node->pool(), 1min);
  const Duration began = world.now();
  for (uint8_t value = 1; value <= 20; ++value) client->write(value, value);
  EXPECT_LT(world.now() - began, 100ms);
  EXPECT_EQ(try_open(1, "other"), nullptr);
  client->write(0, 7);
  EXPECT_EQ(client->read(20), 20);

  for (sim::Member* node : nodes()) delay_writes(node->pool(), 1ms);
  world.run_for(2min);
  open(1, "other")->write(0, 1);
}

TEST_P(LostMetadata, IsNotRecoveredOverMetadataThatIsInUse) {
  EXPECT_THAT(refusal_to_recover(), HasSubstr("in use"));
  create("still");
  client->write(0, 1);
  snapshot("d@s");
}

TEST_P(LostMetadata, IsTakenFromTheLongestHistory) {
  leave_spare_behind();
  lose_etcd_and({first});
  EXPECT_EQ(recover().source(), second->name());
  EXPECT_NE(record("last").id(), 0);
}

TEST_P(LostMetadata, WaitsForEveryDomainButOneAndChangesNothingMeanwhile) {
  leave_spare_behind();
  lose_etcd_and({first, second});
  EXPECT_THAT(refusal_to_recover(), HasSubstr(second->name() + " does not answer"));
  EXPECT_EQ(cluster.store().revision(), 1);
  cluster.start(*first);
  recover();
  EXPECT_NE(record("last").id(), 0);
}

// The manager runs on, so the blank node joins the cluster.
TEST_P(LostMetadata, TakesNoBlankNodesWord) {
  leave_spare_behind();
  for (sim::Member* node : {first, second}) node->process.cut_power();
  cluster.store().wipe();
  world.run_for(2s);
  wipe(*first);
  cluster.start(*spare);
  EXPECT_THAT(refusal_to_recover(), HasSubstr(first->name() + " does not answer, or is blank"));
}

TEST_P(LostMetadata, CountsAsARestoreIfItIsForced) {
  lose_etcd_and({first, second});
  EXPECT_TRUE(unwrap(try_recover(true)).forced());
  renew_credentials(stage, Hosts::kRestart);
  for (sim::Member* node : {first, second}) cluster.start(*node);
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).deletion_stopped(); }));
  command(admin::kResumeDeletion, {});
  EXPECT_TRUE(becomes_healthy());
}

TEST_P(LostMetadata, BringsBackNoRevokedCredentialIfItIsForced) {
  spare->process.cut_power();
  world.run_for(3s);
  pb::RevokeRequest revocation;
  revocation.set_name(host(2).name());
  command(admin::kRevokeHost, revocation);
  lose_etcd_and({first, second});
  ASSERT_TRUE(unwrap(try_recover(true)).forced());
  for (sim::Member* node : {first, second}) cluster.start(*node);
  world.run_for(20s);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  EXPECT_FALSE(std::ranges::find(status.hosts(), host(2).name(), &pb::HostStatus::name)->up());
  EXPECT_THAT(cluster.store().records(meta::allowances()), testing::IsEmpty());
}

TEST_P(LostMetadata, IsNotTakenFromABackupWhileANodeHasALaterCopy) {
  const sim::MemoryStore::Copy backup = cluster.store().save();
  create("last");
  lose_etcd_and({first, second});
  for (const bool force : {false, true}) {
    const Result<pb::RecoverReply> reply = try_recover_from(stage, backup, force);
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().what(), HasSubstr(spare->name() + " has a copy"));
  }
  EXPECT_EQ(cluster.store().revision(), 1);
  cluster.start(*first);
  EXPECT_FALSE(recover().forced());
  EXPECT_NE(record("last").id(), 0);
}

TEST_P(LostMetadata, IsNotTakenFromABackupUnforcedWhileNodesThatMayHaveACopyAreDown) {
  const sim::MemoryStore::Copy backup = cluster.store().save();
  lose_etcd_and({first, second, spare});
  const Result<pb::RecoverReply> reply = try_recover_from(stage, backup, /*force=*/false);
  ASSERT_FALSE(reply);
  EXPECT_THAT(reply.error().what(), HasSubstr("does not answer"));
  EXPECT_EQ(cluster.store().revision(), 1);
}

TEST_P(LostMetadata, IsTakenFromABackupThatIsLaterThanTheOnlyCopyLeft) {
  leave_spare_behind();
  const sim::MemoryStore::Copy backup = cluster.store().save();
  lose_etcd_and({first, second});
  EXPECT_FALSE(try_recover_from(stage, backup, /*force=*/false));
  EXPECT_TRUE(unwrap(try_recover_from(stage, backup, /*force=*/true)).forced());
  EXPECT_NE(record("last").id(), 0);
}

TEST_P(LostMetadata, IsOnTwoNodesAgainOnceItIsRecovered) {
  leave_spare_behind();
  lose_etcd_and({first});
  wipe(*first);
  recover();
  // The new drive may not have registered yet.
  lose_etcd_and({second});
  unwrap(try_recover(true));
  EXPECT_NE(record("last").id(), 0);
}

// Nothing else is amiss in this store, and no node refutes it.
TEST_P(LostMetadata, AwaitsARecoveryThatWasCutShortBeforeItErasedAnything) {
  client->write(0, 1);
  pb::Recovery begun;
  begun.set_leap(12);
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key(manager::recovery_key().text);
  put.set_value(meta::encode_value(1, begun));
  cluster.store().commit_now(commit);
  world.run_for(5s);
  ASSERT_TRUE(
      admin::has_problem(command(admin::kStatus, admin::health_request()), "metadata-lost"));
  recover();
  snapshot("d@s");
  EXPECT_EQ(open(1, "d@s")->read(0), 1);
}

TEST_P(LostMetadata, IsNotServedFromARecoveryThatWasCutShort) {
  client->write(0, 1);
  const sim::MemoryStore::Copy old = cluster.store().save();
  lose_etcd_and();
  cluster.store().on_commit = [&](const pb::CommitRequest& request) {
    if (request.puts_size() > 1) cluster.store().available = false;
  };
  {
    TaskGroup command(stage.env);
    const Promise<pb::RecoverReply> unanswered;
    command.spawn(relay(stage.admin.call(admin::kRecover, {}), unanswered));
    ASSERT_TRUE(eventually([&] { return !cluster.store().available; }));
  }
  cluster.store().on_commit = nullptr;
  const sim::MemoryStore::Copy unfinished = cluster.store().save();
  sim::Member& only_manager = *cluster.members(sim::Role::kManager)[0];

  // The nodes have shut out the old store, though it lacks nothing.
  restart(only_manager, [&] { cluster.store().put_back(old); });
  cluster.store().available = true;
  EXPECT_EQ(try_open(0), nullptr);

  restart(only_manager, [&] { cluster.store().put_back(unfinished); });
  world.run_for(1s);
  EXPECT_TRUE(
      admin::has_problem(command(admin::kStatus, admin::health_request()), "metadata-lost"));
  recover();
  EXPECT_EQ(open(0)->read(0), 1);
}

}  // namespace
}  // namespace millpond::host
