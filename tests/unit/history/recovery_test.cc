// Which copy a recovery takes once the holders have changed, and when it refuses to take any.
#include "protocol/admin/recovery.h"

#include <gmock/gmock.h>

#include "manager/store/rebased_store.h"
#include "node/drive/watched_file.h"
#include "protocol/admin/credentials.h"
#include "protocol/admin/methods.h"
#include "protocol/admin/problems.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/tenants.h"
#include "runtime/rpc/trust.h"
#include "sim/cluster/stage.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

using testing::HasSubstr;

class ChangedHolders : public testing::TestWithParam<int> {
 protected:
  using Members = std::vector<sim::Member*>;

  static sim::Plan three_nodes(int managers) {
    sim::Plan plan{};
    plan.copies = 2;
    plan.managers = managers;
    plan.nodes = 3;
    plan.log_bytes = 4 * kMiB;
    plan.pool_bytes = 64 * kMiB;
    plan.cache_bytes = kMiB;
    plan.repair_delay = 5s;
    return plan;
  }

  explicit ChangedHolders(int managers = 1) : world(GetParam()), plan(three_nodes(managers)) {
    world.run_for(5s);
  }

  template <class Request, class Reply>
  Result<Reply> call(rpc::Method<Request, Reply> method, Request request = {}) {
    rpc::Caller& peer = stage.network.peer(cluster.manager_addresses().front());
    // The first call on a connection from before a cut fails, whatever the manager would say.
    std::ignore = world.run(stage.process, attempt(peer.call(admin::kHello, {}, 1s)));
    return world.run(stage.process, attempt(peer.call(method, std::move(request), 5min)), 10min);
  }
  Members nodes() { return cluster.members(sim::Role::kNode); }
  sim::Member* join() {
    sim::Member& node = cluster.add(sim::Role::kNode);
    world.run_for(5s);
    return &node;
  }
  bool drain(const sim::Member* node, bool cancel = false) {
    pb::MemberRequest request;
    request.set_name(node->name());
    request.set_cancel(cancel);
    return world
        .run(stage.process,
             attempt(with_timeout(stage.env, 5s, stage.admin.call(admin::kDrainNode, request))))
        .has_value();
  }
  // Whether it counts.
  bool commit(const std::string& key) {
    pb::CommitRequest request;
    request.set_needs_copy(true);
    pb::Entry& put = *request.add_puts();
    put.set_key(key);
    put.set_value(meta::encode_value(1, pb::Ticket()));
    return call(cluster::kCommit, request).has_value();
  }
  bool has(const std::string& key) { return !store.records(meta::Prefix<pb::Ticket>{key}).empty(); }
  pb::Cluster record() {
    return store.records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).at(0);
  }
  void cut_power() {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
  }
  void start(const Members& members) {
    for (sim::Member* member : members) cluster.start(*member);
    world.run_for(3s);
  }
  void lose_etcd_and_start(Members up) {
    cut_power();
    store.wipe();
    up.push_back(manager);
    start(up);
  }
  pb::RecoverRequest request_to_recover(bool force) {
    pb::RecoverRequest request;
    request.set_id(stage.env.random() | 1);
    request.set_force(force);
    return request;
  }
  // Its refusal, if any.
  std::string recover(bool force = false) {
    const Result<pb::RecoverReply> reply = call(admin::kRecover, request_to_recover(force));
    return reply ? "" : reply.error().what();
  }
  bool reports(admin::ProblemCode code) {
    return admin::has_problem(unwrap(call(admin::kStatus)), code);
  }
  // Only `a` and `b` have the key "late", and only `c` runs.
  void leave_an_old_copy() {
    c->process.cut_power();
    ASSERT_TRUE(commit("late"));
    lose_etcd_and_start({c});
  }
  // As that, but `a` and `b` have been through so many recoveries too. Returns their leap.
  uint32_t leave_a_copy_from_before(int recoveries) {
    c->process.cut_power();
    for (int i = 0; i < recoveries; ++i) {
      lose_etcd_and_start({a, b});
      EXPECT_EQ(recover(), "");
    }
    const uint32_t unseen = leap();
    lose_etcd_and_start({c});
    return unseen;
  }
  uint32_t leap() {
    return store.records(meta::Prefix<pb::Lineage>{meta::lineage_key().text}).at(0).leap();
  }
  // As any process would judge it.
  bool is_revoked(uint64_t serial) {
    rpc::Trust trust;
    const pb::Cluster now = record();
    for (const pb::Revocation& each : now.revocations()) trust.revoke(each.host(), each.through());
    const bool is_refused = trust.is_revoked({.host = "h7", .serial = serial});
    EXPECT_EQ(cluster::is_revoked(now, "h7", serial), is_refused);
    return is_refused;
  }
  void give_up(const sim::Member* node) {
    pb::MemberRequest removal;
    removal.set_name(node->name());
    removal.set_force(true);
    world.run(stage.process, stage.admin.call(admin::kRemoveNode, removal));
  }
  void reinstall_manager() {
    manager->process.cut_power();
    manager->memo.clear();
  }
  // Only `a` has been through them, and holds the copy. Returns a credential's serial from then.
  uint64_t force_twice_without_the_others() {
    for (sim::Member* node : {b, c}) node->process.cut_power();
    for (int i = 0; i < 2; ++i) {
      lose_etcd_and_start({a});
      EXPECT_EQ(recover(/*force=*/true), "");
      if (i == 0)
        std::ranges::for_each(Members{b, c}, std::bind_front(&ChangedHolders::give_up, this));
      world.run_for(5s);
    }
    world.run(stage.process, stage.admin.call(admin::kResumeDeletion, {}));
    return cluster::present_serial(record(), leap(), 0);
  }

  sim::World world;
  const sim::Plan plan;
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
  sim::MemoryStore& store = cluster.store();
  sim::Member* const manager = cluster.members(sim::Role::kManager)[0];
  sim::Member* const a = nodes()[0];
  sim::Member* const b = nodes()[1];
  sim::Member* const c = nodes()[2];
};
INSTANTIATE_TEST_SUITE_P(Seeds, ChangedHolders, testing::Range(1, 4));

TEST_P(ChangedHolders, AnOldCopyIsRefusedOnTheWordOfANodeThatHasDroppedItsOwn) {
  c->process.cut_power();
  sim::Member* d = join();
  join();
  ASSERT_TRUE(drain(b));
  const ProbeCount drops("history.dropped");
  world.run_for(2min);
  ASSERT_EQ(drops(), 1);
  ASSERT_TRUE(commit("late"));
  lose_etcd_and_start({b, c});
  EXPECT_THAT(recover(), HasSubstr(b->name() + ", which has seen later changes"));
  EXPECT_EQ(store.revision(), 1);
  start({a, d});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
}

TEST_P(ChangedHolders, ANodeThatTheOthersHaveNotHeardOfCountsOnlyOnceTheyAreGivenUp) {
  for (sim::Member* node : {b, c}) node->process.cut_power();
  join();
  EXPECT_FALSE(commit("early"));
  EXPECT_TRUE(reports("metadata-copy-behind"));
  for (sim::Member* node : {b, c}) {
    pb::MemberRequest removal;
    removal.set_name(node->name());
    removal.set_force(true);
    world.run(stage.process, stage.admin.call(admin::kRemoveNode, removal));
  }
  world.run_for(2s);
  EXPECT_TRUE(commit("late"));
}

TEST_P(ChangedHolders, ABlankDriveCountsInThePlaceOfALostOne) {
  for (sim::Member* node : {b, c}) node->process.cut_power();
  for (sim::Drive* file : b->files()) file->wipe();
  start({b});
  world.run_for(10s);
  EXPECT_TRUE(commit("late"));
}

TEST_P(ChangedHolders, NodesThatWereRebuiltElsewhereHoldUpNoRecovery) {
  const Members lost{join(), join()};
  for (sim::Member* node : lost) {
    node->process.cut_power();
    world.run_for(1min);
  }
  ASSERT_TRUE(commit("late"));
  lose_etcd_and_start({a, b});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
  start(lost);
  world.run_for(5s);
  for (const sim::Member* node : lost)
    EXPECT_THAT(record().voters(), testing::Contains(node->name()));
}

TEST_P(ChangedHolders, ALaterCopyOutlastsAForcedRecoveryAndIsTakenByAnother) {
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  start({a, b});
  world.run_for(3min);
  EXPECT_TRUE(reports("later-copy"));
  EXPECT_THAT(recover(), HasSubstr("has a later copy"));
  EXPECT_FALSE(has("late"));
  EXPECT_EQ(recover(/*force=*/true), "");
  EXPECT_TRUE(has("late"));
  world.run_for(5s);
  EXPECT_FALSE(reports("later-copy"));
  EXPECT_TRUE(commit("later still"));
  EXPECT_THAT(recover(/*force=*/true), HasSubstr("in use"));
}

TEST_P(ChangedHolders, ALaterCopyOutlastsTheNextLossOfEtcdToo) {
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  world.run_for(5s);
  lose_etcd_and_start({c});
  ASSERT_EQ(recover(/*force=*/true), "");
  start({a, b});
  world.run_for(10s);
  lose_etcd_and_start({a, b, c});
  EXPECT_EQ(recover(/*force=*/true), "");
  EXPECT_TRUE(has("late"));
}

TEST_P(ChangedHolders, ALaterCopyIsGivenUpWhenDeletionResumes) {
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  start({a, b});
  world.run(stage.process, stage.admin.call(admin::kResumeDeletion, {}));
  EXPECT_FALSE(reports("later-copy"));
  EXPECT_TRUE(commit("afterwards"));
  lose_etcd_and_start({a, b});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("afterwards"));
  EXPECT_FALSE(has("late"));
}

TEST_P(ChangedHolders, ALaterCopyIsGivenUpThoughAnOlderManagerHasResumedDeletion) {
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  // Release 0.9.0 keeps the fields that it does not know.
  pb::Cluster resumed = record();
  resumed.clear_deletion_stopped();
  pb::CommitRequest request;
  pb::Entry& put = *request.add_puts();
  put.set_key(meta::cluster_key().text);
  put.set_value(meta::encode_value(1, resumed));
  std::ignore = call(cluster::kCommit, request);
  ASSERT_FALSE(record().deletion_stopped());
  start({a, b});
  world.run_for(5s);
  EXPECT_FALSE(reports("later-copy"));
  EXPECT_TRUE(commit("afterwards"));
}

TEST_P(ChangedHolders, AForcedRecoveryGoesPastThoseThatItsCopyHasMissed) {
  const uint32_t unseen = leave_a_copy_from_before(/*recoveries=*/3);
  ASSERT_EQ(recover(/*force=*/true), "");
  EXPECT_TRUE(is_revoked(cluster::first_serial(unseen) + 1));
  start({a, b});
  world.run_for(5s);
  ASSERT_GT(leap(), unseen);
  EXPECT_TRUE(reports("later-copy"));
  world.run(stage.process, stage.admin.call(admin::kResumeDeletion, {}));
  EXPECT_TRUE(commit("afterwards"));
}

TEST_P(ChangedHolders, AForcedRecoveryGoesPastTheForcedOnesThatItsCopyHasMissed) {
  c->process.cut_power();
  b->process.cut_power();
  for (int i = 0; i < 2; ++i) {
    lose_etcd_and_start({a});
    ASSERT_EQ(recover(/*force=*/true), "");
  }
  const uint64_t serial = cluster::present_serial(record(), leap(), 0);
  lose_etcd_and_start({c});
  ASSERT_EQ(recover(/*force=*/true), "");
  EXPECT_TRUE(is_revoked(serial));
}

TEST_P(ChangedHolders, AForcedRecoveryEndsTheCredentialsOfLeapsThatNobodyRemembers) {
  const uint64_t serial = force_twice_without_the_others();
  const uint32_t unseen = leap();
  reinstall_manager();
  lose_etcd_and_start({c});
  ASSERT_EQ(recover(/*force=*/true), "");
  ASSERT_LT(leap(), unseen);
  EXPECT_TRUE(is_revoked(serial));
  const uint64_t fresh = cluster::present_serial(record(), leap(), 0);
  EXPECT_FALSE(is_revoked(fresh));
  for (const sim::Member* node : {a, b}) give_up(node);
  while (leap() <= unseen) {
    world.run_for(5s);
    lose_etcd_and_start({c});
    ASSERT_EQ(recover(), "");
    EXPECT_TRUE(is_revoked(serial));
    EXPECT_FALSE(is_revoked(fresh));
    EXPECT_FALSE(is_revoked(cluster::present_serial(record(), leap(), 0)));
  }
}

TEST_P(ChangedHolders, TheHigherLeapOfLostNodesDoesNotPassForTheLaterHistory) {
  force_twice_without_the_others();
  const uint32_t unseen = leap();
  reinstall_manager();
  lose_etcd_and_start({c});
  ASSERT_EQ(recover(/*force=*/true), "");
  ASSERT_LT(leap(), unseen);
  for (const sim::Member* node : {a, b}) give_up(node);
  world.run_for(5s);
  world.run(stage.process, stage.admin.call(admin::kResumeDeletion, {}));
  ASSERT_TRUE(commit("late"));
  lose_etcd_and_start({a});
  EXPECT_THAT(recover(), HasSubstr("has seen later changes"));
  reinstall_manager();
  lose_etcd_and_start({a, c});
  for (const bool force : {false, true}) EXPECT_THAT(recover(force), HasSubstr("two histories"));
  EXPECT_EQ(store.revision(), 1);
  a->process.cut_power();
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
}

TEST_P(ChangedHolders, CredentialsThatARunningNodeHoldsRevokedStaySo) {
  const uint64_t serial = cluster::present_serial(record(), leap(), 0);
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  world.run_for(5s);
  ASSERT_TRUE(is_revoked(serial));
  const uint64_t fresh = cluster::present_serial(record(), leap(), 0);
  reinstall_manager();
  store.wipe();
  start({manager, a, b});
  ASSERT_EQ(recover(), "");
  EXPECT_TRUE(is_revoked(serial));
  EXPECT_FALSE(is_revoked(fresh));
  EXPECT_FALSE(is_revoked(cluster::present_serial(record(), leap(), 0)));
}

TEST_P(ChangedHolders, SoDoThoseThatOnlyAManagerRemembers) {
  const uint64_t serial = cluster::present_serial(record(), leap(), 0);
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  lose_etcd_and_start({a, b});
  ASSERT_EQ(recover(), "");
  EXPECT_TRUE(is_revoked(serial));
}

TEST_P(ChangedHolders, AForcedRecoveryEndsEveryOffer) {
  const std::string offer = (meta::offers() / uint64_t{1}).text;
  ASSERT_TRUE(commit(offer));
  world.run_for(1s);
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  EXPECT_FALSE(has(offer));
}

TEST_P(ChangedHolders, ARecoveryThatIsWithdrawnOrWhoseClientIsGoneChangesNothing) {
  leave_an_old_copy();
  for (const bool withdraws : {true, false}) {
    TaskGroup command(stage.env);
    const Promise<pb::RecoverReply> unanswered;
    command.spawn(relay(stage.admin.call(admin::kRecover, request_to_recover(true)), unanswered));
    world.run_for(withdraws ? 9500ms : 7s);
    command.cancel();
    if (withdraws) world.run(stage.process, stage.admin.withdraw());
    world.run_for(30s);
    EXPECT_EQ(store.revision(), 1) << withdraws;
  }
}

TEST_P(ChangedHolders, ANodeThatWasRemovedWhileItRanIsNotListedAfterARecovery) {
  const sim::Member* leaver = join();
  ASSERT_TRUE(drain(leaver));
  world.run_for(1min);
  pb::MemberRequest removal;
  removal.set_name(leaver->name());
  world.run(stage.process, stage.admin.call(admin::kRemoveNode, removal));
  store.wipe();
  ASSERT_EQ(recover(), "");
  world.run_for(10s);
  EXPECT_EQ(store.records(meta::nodes()).size(), 3);
}

TEST_P(ChangedHolders, ADrainThatNoNodeHasIsNotCalledDoneAndThenLost) {
  for (sim::Member* node : nodes()) node->process.cut_power();
  world.run_for(5s);
  const bool is_done = drain(a);
  lose_etcd_and_start(nodes());
  ASSERT_EQ(recover(), "");
  EXPECT_TRUE(!is_done || std::ranges::any_of(store.records(meta::nodes()), &pb::Node::draining));
}

TEST_P(ChangedHolders, OrdersThatNoNodeHasTakeEffectAndAreLeftOpen) {
  pb::CreateDiskRequest disk;
  disk.set_name("d");
  disk.set_size(kMiB);
  world.run(stage.process, stage.admin.call(admin::kCreateDisk, disk));
  const sim::Member& host = cluster.add(sim::Role::kHost);
  world.run_for(3s);
  for (sim::Member* node : nodes()) node->process.cut_power();
  world.run_for(5s);
  const auto is_left_open = [](const auto& reply) {
    return !reply && reply.error().code() == Code::kUndecided;
  };
  pb::MemberRequest request;
  request.set_name(a->name());
  EXPECT_TRUE(is_left_open(call(admin::kDrainNode, request)));
  EXPECT_TRUE(std::ranges::any_of(store.records(meta::nodes()), &pb::Node::draining));
  request.set_name(host.name());
  EXPECT_TRUE(is_left_open(call(admin::kDrainHost, request)));
  pb::DetachRequest detach;
  detach.add_names("d");
  EXPECT_EQ(unwrap(call(admin::kDetach, detach)).outcomes(0).code(), 0);
  detach.set_force(true);
  EXPECT_EQ(unwrap(call(admin::kDetach, detach)).outcomes(0).code(),
            static_cast<uint32_t>(Code::kUndecided));
}

TEST_P(ChangedHolders, ARemovalThatNoNodeHasShouldNotBeCalledDoneAndThenLost) {
  for (sim::Member* node : nodes()) node->process.cut_power();
  world.run_for(5s);
  give_up(a);
  lose_etcd_and_start({b, c});
  ASSERT_EQ(recover(), "");
  expect_to_fail("a removal that has succeeded outlasts a recovery",
                 store.records(meta::nodes()).size() == 2);
}

TEST_P(ChangedHolders, TheOldCopyOfOneOfTwoNodesIsNotTakenOnceAnotherHasStoodIn) {
  c->process.cut_power();
  pb::MemberRequest removal;
  removal.set_name(c->name());
  removal.set_force(true);
  world.run_for(5s);
  world.run(stage.process, stage.admin.call(admin::kRemoveNode, removal));
  world.run_for(2s);
  b->process.cut_power();
  sim::Member* d = join();
  world.run_for(10s);
  ASSERT_TRUE(commit("late"));
  lose_etcd_and_start({b});
  EXPECT_THAT(recover(), HasSubstr("has seen later changes"));
  EXPECT_EQ(store.revision(), 1);
  start({d});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
}

TEST_P(ChangedHolders, NothingCountsOnAStandInBeforeTheMemoSaysSo) {
  c->process.cut_power();
  world.run_for(5s);
  give_up(c);
  world.run_for(2s);
  b->process.cut_power();
  manager->process.offload_latency = {20s, 20s};
  cluster.add(sim::Role::kNode);
  for (int tries = 0; !commit("late"); world.run_for(100ms)) ASSERT_LT(++tries, 1000);
  lose_etcd_and_start({b});
  EXPECT_THAT(recover(), HasSubstr("has seen later changes"));
}

TEST_P(ChangedHolders, NorIsTheOldCopyOfNodesThatWereGivenUp) {
  for (sim::Member* node : {b, c}) node->process.cut_power();
  world.run_for(5s);
  for (const sim::Member* node : {b, c}) give_up(node);
  world.run_for(2s);
  ASSERT_TRUE(commit("late"));
  lose_etcd_and_start({b, c});
  EXPECT_THAT(recover(), HasSubstr("has seen later changes"));
  start({a});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
}

TEST_P(ChangedHolders, AnOldCopyShouldNotBeTakenThoughAllWhoKnewBetterAreLost) {
  for (sim::Member* node : {b, c}) node->process.cut_power();
  world.run_for(5s);
  for (const sim::Member* node : {b, c}) give_up(node);
  world.run_for(2s);
  ASSERT_TRUE(commit("late"));
  reinstall_manager();
  lose_etcd_and_start({b, c});
  recover();
  expect_to_fail("the recovery is refused", store.revision() == 1);
}

TEST_P(ChangedHolders, ADamagedMemoHoldsUpNoRecovery) {
  ASSERT_TRUE(commit("late"));
  cut_power();
  ASSERT_FALSE(manager->memo.empty());
  manager->memo.back() = '\x7f';
  lose_etcd_and_start({a, b});
  EXPECT_EQ(recover(), "");
  EXPECT_TRUE(has("late"));
}

class TwoManagers : public ChangedHolders {
 protected:
  TwoManagers() : ChangedHolders(/*managers=*/2) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoManagers, testing::Values(1));

TEST_P(TwoManagers, OneThatKnowsNothingAsksForTheOthersMemo) {
  for (sim::Member* node : {b, c}) node->process.cut_power();
  world.run_for(5s);
  for (const sim::Member* node : {b, c}) give_up(node);
  world.run_for(2s);
  reinstall_manager();
  sim::Member* other = cluster.members(sim::Role::kManager)[1];
  lose_etcd_and_start({b, c, other});
  EXPECT_THAT(recover(), HasSubstr(other->name()));
  EXPECT_EQ(store.revision(), 1);
}

using Serials = ChangedHolders;
INSTANTIATE_TEST_SUITE_P(Seeds, Serials, testing::Values(1));

TEST_P(Serials, AreRevokedAndGivenAgainWhateverTheClocksSay) {
  const uint64_t now = stage.env.unix_seconds() * 1'000'000;
  const uint64_t next_year = now + 24h * 365 / 1us;
  const auto invite = [&](uint64_t clock) {
    return cluster::present_serial(record(), leap(), clock);
  };
  for (const auto& [inviter, revoker] : {std::pair{next_year, now}, {now, next_year}, {now, now}}) {
    const uint64_t serial = invite(inviter);
    EXPECT_FALSE(is_revoked(serial));
    pb::RevokeRequest request;
    request.set_name("h7");
    request.set_force(true);
    request.set_now_us(revoker);
    world.run(stage.process, stage.admin.call(admin::kRevokeHost, request));
    EXPECT_TRUE(is_revoked(serial));
    EXPECT_TRUE(is_revoked(next_year));
  }
  const uint64_t last = invite(next_year);
  leave_an_old_copy();
  ASSERT_EQ(recover(/*force=*/true), "");
  EXPECT_TRUE(is_revoked(last));
  EXPECT_FALSE(is_revoked(invite(now)));
}

using FirstStart = ChangedHolders;
INSTANTIATE_TEST_SUITE_P(Seeds, FirstStart, testing::Range(1, 4));

TEST_P(FirstStart, ADriveHasItsNoteOnceItIsListed) {
  sim::Member& node = cluster.add(sim::Role::kNode);
  node.pool().write_latency = {300ms, 300ms};
  while (store.records(meta::nodes()).size() == 3) world.run_for(1ms);
  node.process.cut_power();
  const sim::Drive::Image image = node.pool().save();
  ASSERT_TRUE(image.blocks.contains(drive::kNoteBlock));
  EXPECT_EQ(load<uint64_t>(image.blocks.at(drive::kNoteBlock)), record().id());
}

// Nodes come, go and are drained at random. Then etcd is lost, and each set of nodes is tried.
class AnyHolders : public ChangedHolders {
 protected:
  static constexpr size_t kMostNodes = 5;

  void change_something() {
    sim::Member* node = nodes()[stage.random.between(0, std::ssize(nodes()) - 1)];
    const uint64_t lot = stage.random.between(0, 9);
    if (lot < 2 && nodes().size() < kMostNodes) {
      join();
    } else if (lot < 4) {
      drain(node, /*cancel=*/lot == 3 && stage.random.chance(0.5));
    } else if (down.erase(node) != 0) {
      cluster.start(*node);
    } else if (down.size() + 1 < nodes().size()) {
      down.insert(node);
      node->process.cut_power();
    }
    world.run_for(stage.random.one_of<Duration>({10ms, 3s, 3s, 95s}));
  }
  bool is_recovered() {
    const auto records = store.records(meta::Prefix<pb::Recovery>{recovery_key().text});
    return std::ranges::any_of(records, &pb::Recovery::done);
  }

  std::set<sim::Member*> down;
};
INSTANTIATE_TEST_SUITE_P(Seeds, AnyHolders, testing::Range(1, 13));

TEST_P(AnyHolders, ARecoveryGivesEveryCommitThatCountedOrElseTwoDomainsAreSilent) {
  std::vector<std::string> counted;
  for (int step = 0; step < 10; ++step) {
    change_something();
    if (const std::string key = fmt::format("step/{}", step); commit(key)) counted.push_back(key);
  }
  const pb::Cluster last = record();
  cut_power();
  std::vector<std::pair<sim::Drive*, sim::Drive::Image>> drives;
  for (sim::Member* node : nodes()) {
    for (sim::Drive* file : node->files()) drives.emplace_back(file, file->save());
  }
  const std::string memo = manager->memo;
  for (uint32_t set = 1; set < 1U << nodes().size(); ++set) {
    Members up;
    std::string silent;
    int awaited = 0;
    for (size_t i = 0; i < nodes().size(); ++i) {
      if ((set >> i & 1) != 0) {
        up.push_back(nodes()[i]);
      } else {
        silent += " " + nodes()[i]->name();
        awaited += std::ranges::count(last.written_off(), nodes()[i]->name()) == 0 ? 1 : 0;
      }
    }
    SCOPED_TRACE("silent:" + silent);
    cut_power();
    for (const auto& [file, saved] : drives) file->restore(saved);
    manager->memo = memo;
    lose_etcd_and_start(up);
    TaskGroup command(stage.env);
    const Promise<pb::RecoverReply> reply;
    command.spawn(relay(stage.admin.call(admin::kRecover, request_to_recover(false)), reply));
    while (!reply.is_ready() && !is_recovered()) world.run_for(250ms);
    EXPECT_TRUE(is_recovered() || awaited >= 2);
    for (const std::string& key : counted) EXPECT_TRUE(!is_recovered() || has(key)) << key;
  }
}

}  // namespace
}  // namespace millpond::manager
