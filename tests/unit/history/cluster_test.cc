// The copy of the history in a simulated cluster of five nodes and two managers.
#include <gtest/gtest.h>

#include "protocol/admin/methods.h"
#include "protocol/admin/tenants.h"
#include "protocol/cluster/history.h"
#include "protocol/cluster/methods.h"
#include "protocol/keys/methods.h"
#include "sim/cluster/stage.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

sim::Plan five_nodes() {
  sim::Plan plan{};
  plan.copies = plan.managers = 2;
  plan.nodes = 5;
  plan.log_bytes = 4 * kMiB;
  plan.pool_bytes = 64 * kMiB;
  plan.cache_bytes = kMiB;
  plan.repair_delay = 1h;
  return plan;
}

class HistoryTest : public testing::TestWithParam<int> {
 protected:
  using Members = std::vector<sim::Member*>;

  HistoryTest() : world(GetParam()) { world.run_for(10s); }

  template <class Request, class Reply>
  Result<Reply> call(const std::string& address, rpc::Method<Request, Reply> method,
                     Request request = {}) {
    return world.run(stage.process,
                     attempt(stage.network.peer(address).call(method, std::move(request), 9s)));
  }
  std::string manager(size_t index) const { return cluster.manager_addresses()[index]; }
  std::string pool_of(const sim::Member* member) const {
    const std::vector<pb::Node> nodes = store.records(meta::nodes());
    return std::ranges::find(nodes, member->name(), &pb::Node::machine)->pool_address();
  }
  static pb::CommitRequest change(const std::string& key) {
    pb::CommitRequest request;
    pb::Entry& put = *request.add_puts();
    put.set_key(key);
    put.set_value(meta::encode_value(1, pb::Ticket()));
    return request;
  }
  Revision commit(const std::string& key, size_t through = 0) {
    pb::CommitRequest request = change(key);
    request.set_needs_copy(true);
    return unwrap(call(manager(through), cluster::kCommit, request)).revision();
  }
  Result<pb::ReadReply> read(const std::string& key, bool needs_copy) {
    pb::ReadRequest request;
    request.add_ranges()->set_begin(key);
    request.set_needs_copy(needs_copy);
    return call(manager(1), cluster::kRead, request);
  }
  // The running nodes that have it. Each one's copy must be the store at some revision.
  Members holders_of(Revision revision) {
    Members holders;
    for (sim::Member* node : cluster.members(sim::Role::kNode)) {
      if (!node->pool().is_open()) continue;
      pb::HistoryRead request;
      *request.mutable_sight() = unwrap(call(pool_of(node), cluster::kDescribeHistory)).sight();
      if (request.sight().revision() < revision) continue;
      holders.push_back(node);
      const auto page = call(pool_of(node), cluster::kReadHistory, request);
      if (!page && page.error().code() == Code::kStale) continue;
      pb::ReadRequest all;
      *all.add_ranges() = meta::prefix_range("");
      all.set_revision(request.sight().revision());
      pb::HistoryPage expected;
      *expected.mutable_entries() = store.read_now(all).results(0).entries();
      std::ranges::for_each(*expected.mutable_entries(), meta::remove_checksum);
      EXPECT_TRUE(unwrap(page).SerializeAsString() == expected.SerializeAsString());
    }
    return holders;
  }
  Members holders() {
    const Revision revision = commit("settled");
    world.run_for(2s);
    return holders_of(revision);
  }
  // Both before and after a power cut at this instant, which may complete a write on its way. The
  // managers stay down.
  size_t drives_with(std::string_view text) {
    const size_t before = count_drives_with(text);
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    return std::min(before, count_drives_with(text));
  }
  size_t count_drives_with(std::string_view text) {
    return std::ranges::count_if(cluster.members(sim::Role::kNode), [&](sim::Member* node) {
      return std::ranges::any_of(node->pool().save().blocks, [&](const auto& block) {
        return block.second.text().contains(text);
      });
    });
  }
  void slow_all_but_one_holder() {
    const Members all = holders();
    for (size_t i = 1; i < all.size(); ++i) all[i]->pool().write_latency = {300ms, 300ms};
  }
  void come_back_old_without_holders(const std::function<void(const Members&)>& last_change) {
    holders();
    world.run_for(3min);
    const Members first = holders();
    sim::MemoryStore::Copy old = store.save();
    last_change(first);
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    store.put_back(std::move(old));
    for (sim::Member* member : cluster.members()) {
      if (std::ranges::count(first, member) == 0) cluster.start(*member);
    }
    world.run_for(10s);
    // The first call on a connection from before the cut fails, whatever the manager would say.
    for (size_t i = 0; i < 2; ++i) std::ignore = call(manager(i), admin::kStatus);
  }
  // Once etcd has served the next request, it goes back and gives its next revision to another.
  void go_back_soon_to(sim::MemoryStore::Copy old) {
    store.latency = {10ms, 10ms};
    world.after(15ms, [this, old = std::move(old)] {
      store.put_back(old);
      store.commit_now(change("another"));
    });
  }
  size_t copies_with(const std::string& key) {
    return std::ranges::count_if(store.records(meta::nodes()), [&](const pb::Node& node) {
      pb::HistoryRead all;
      *all.mutable_sight() = unwrap(call(node.pool_address(), cluster::kDescribeHistory)).sight();
      const auto page = call(node.pool_address(), cluster::kReadHistory, all);
      return page && std::ranges::count(page->entries(), key, &pb::Entry::key) != 0;
    });
  }
  bool is_reported() {
    const pb::ClusterStatus status = unwrap(call(manager(0), admin::kStatus));
    return std::ranges::any_of(status.problems(), [](const pb::Problem& problem) {
      return problem.what().contains("copy of the metadata");
    });
  }

  sim::World world;
  const sim::Plan plan = five_nodes();
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
  sim::MemoryStore& store = cluster.store();
};
INSTANTIATE_TEST_SUITE_P(Seeds, HistoryTest, testing::Range(1, 4));

TEST_P(HistoryTest, ACommitIsAnsweredOnlyOnceTwoDomainsHaveIt) {
  slow_all_but_one_holder();
  commit("the last key");
  EXPECT_GE(drives_with("the last key"), 2);
}

TEST_P(HistoryTest, SoIsAReadOfACommitWhoseManagerDied) {
  slow_all_but_one_holder();
  store.commit_now(change("the last key"));
  EXPECT_EQ(unwrap(read("the last key", false)).results(0).entries_size(), 1);
  EXPECT_GE(drives_with("the last key"), 2);
}

TEST_P(HistoryTest, SoIsAReadThatFindsARecordGone) {
  commit("doomed");
  slow_all_but_one_holder();
  pb::CommitRequest erasure = change("the last key");
  erasure.add_erases("doomed");
  store.commit_now(erasure);
  EXPECT_EQ(unwrap(read("doomed", false)).results(0).entries_size(), 0);
  EXPECT_GE(drives_with("the last key"), 2);
}

TEST_P(HistoryTest, AnErasureThatEtcdLosesBeforeItIsCopiedIsNotAnswered) {
  commit("doomed");
  world.run_for(2s);
  ASSERT_EQ(copies_with("doomed"), 3);
  go_back_soon_to(store.save());
  pb::CommitRequest erasure;
  erasure.add_erases("doomed");
  erasure.set_needs_copy(true);
  const bool is_answered = call(manager(0), cluster::kCommit, erasure).has_value();
  EXPECT_TRUE(!is_answered || copies_with("doomed") <= 1);
}

TEST_P(HistoryTest, NorIsAReadOfSuchAChange) {
  commit("settled", 1);
  world.run_for(2s);
  go_back_soon_to(store.save());
  store.commit_now(change("undone"));
  const Result<pb::ReadReply> reply = read("undone", true);
  EXPECT_TRUE(!reply || reply->results(0).entries().empty() || copies_with("undone") >= 2);
}

TEST_P(HistoryTest, ARepeatIsAnsweredThoughTheRevisionOfItsFirstCopyIsForgotten) {
  pb::CommitRequest request = change("once");
  request.add_compares()->set_key("once");
  ASSERT_TRUE(unwrap(call(manager(0), cluster::kCommit, request)).applied());
  store.compact(commit("later"));
  sim::Member& restarted = *cluster.members(sim::Role::kManager)[0];
  restarted.process.kill();
  cluster.start(restarted);
  world.run_for(5s);
  std::ignore = call(manager(0), admin::kStatus);
  EXPECT_TRUE(call(manager(0), cluster::kCommit, request));
}

TEST_P(HistoryTest, AFrozenHolderDelaysNothing) {
  const Members all = holders();
  ASSERT_EQ(all.size(), 3);
  all[GetParam() % 3]->process.pause();
  const Duration began = world.now();
  commit("key");
  EXPECT_LT(world.now() - began, 50ms);
}

TEST_P(HistoryTest, HoldersAreReplacedWithNoCommitAndTheirStandInsDropTheCopy) {
  const Members first = holders();
  first[0]->process.kill();
  first[1]->process.kill();
  EXPECT_GE(holders_of(commit("key")).size(), 2);
  first[0]->pool().wipe();
  cluster.start(*first[0]);
  cluster.start(*first[1]);
  world.run_for(20s);
  EXPECT_EQ(holders().size(), 3);
  world.run_for(3min);
  EXPECT_EQ(holders_of(1).size(), 3);
  EXPECT_FALSE(is_reported());
}

TEST_P(HistoryTest, WithOneNodeUpNothingIsDeletedOnTheStrengthOfEtcd) {
  const Members nodes = cluster.members(sim::Role::kNode);
  for (sim::Member* node : nodes) node->process.kill();
  cluster.start(*nodes[0]);
  world.run_for(5s);
  const pb::ClusterStatus status = unwrap(call(manager(0), admin::kStatus));
  EXPECT_EQ(std::ranges::count_if(status.nodes(), [](const auto& each) { return each.up(); }), 1);
  EXPECT_TRUE(is_reported());
  EXPECT_TRUE(call(manager(0), cluster::kCommit, change("key")));
  EXPECT_TRUE(read("key", false));
  EXPECT_FALSE(read("key", true));
  EXPECT_FALSE(call(manager(0), cluster::kCommit, change((meta::layers() / 1).text)));
  for (size_t i = 1; i < nodes.size(); ++i) cluster.start(*nodes[i]);
  world.run_for(5s);
  EXPECT_TRUE(read("key", true));
  EXPECT_FALSE(is_reported());
}

TEST_P(HistoryTest, AWatchThatLosesEventsLeavesNoGap) {
  const ProbeCount gaps("history.gap");
  store.lost_change_rate = 0.2;
  for (int i = 0; i < 30; ++i) {
    store.commit_now(change(fmt::format("unanswered/{}", i)));
    EXPECT_GE(holders_of(commit(fmt::format("key/{}", i), i % 2)).size(), 2);
  }
  EXPECT_GT(gaps(), 0);
}

TEST_P(HistoryTest, ARestartOfTheManagersCopiesOnlyWhatIsMissing) {
  holders();
  store.commit_now(change("unanswered"));
  const ProbeCount fills("history.filled");
  for (sim::Member* member : cluster.members(sim::Role::kManager)) {
    member->process.kill();
    cluster.start(*member);
  }
  world.run_for(5s);
  EXPECT_EQ(holders().size(), 3);
  EXPECT_EQ(fills(), 0);
}

TEST_P(HistoryTest, AHolderThatReturnsHasEtcdReplayNoMoreHoweverMuchItHasMissed) {
  for (const int missed : {300, 3000}) {
    const Members first = holders();
    first[0]->process.kill();
    for (int i = 0; i < missed; ++i) store.commit_now(change(fmt::format("key/{}", i % 100)));
    world.run_for(10s);
    // Their feeds then lack those changes, as they would after some megabytes.
    for (sim::Member* member : cluster.members(sim::Role::kManager)) {
      member->process.kill();
      cluster.start(*member);
    }
    world.run_for(10s);
    store.changes_told = 0;
    cluster.start(*first[0]);
    world.run_for(10s);
    EXPECT_LT(store.changes_told, 100) << missed;
    EXPECT_EQ(holders(), first);
  }
}

TEST_P(HistoryTest, AHolderThatMissedACompactionIsFilledAgain) {
  const Members first = holders();
  for (sim::Member* member : cluster.members(sim::Role::kManager)) member->process.kill();
  pb::CommitRequest erasure;
  erasure.add_erases("settled");
  store.compact(store.commit_now(erasure).revision());
  for (sim::Member* member : cluster.members(sim::Role::kManager)) cluster.start(*member);
  world.run_for(5s);
  EXPECT_EQ(holders(), first);
}

TEST_P(HistoryTest, AnOldEtcdIsNotCopiedWhileTheHoldersAreDown) {
  come_back_old_without_holders([&](const Members& /*kept*/) { commit("the last key"); });
  EXPECT_FALSE(read("the last key", true));
}

TEST_P(HistoryTest, NorOnceAnOperatorHasStartedWithoutThem) {
  // Through no manager, and with the other nodes down, so that none of them is told of it.
  come_back_old_without_holders([&](const Members& kept) {
    for (sim::Member* node : cluster.members(sim::Role::kNode)) {
      if (std::ranges::count(kept, node) == 0) node->process.cut_power();
    }
    store.commit_now(change("the last key"));
    world.run_for(500ms);
  });
  for (size_t i = 0; i < 2; ++i) unwrap(call(manager(i), admin::kTrustMetadata));
  world.run_for(10s);
  unwrap(read("the last key", false));
  EXPECT_FALSE(read("the last key", true));
}

TEST_P(HistoryTest, HoldsNoTenantsKey) {
  pb::TenantRequest request;
  request.set_name("acme");
  world.run(stage.process, stage.admin.call(admin::kCreateTenant, request));
  const std::string pool = pool_of(holders().front());
  pb::KeyTableOffer offer;
  offer.set_node(unwrap(call(pool, cluster::kDescribeHistory)).node());
  offer.set_wants_entries(true);
  const std::string table = unwrap(call(pool, keys::kMergeKeyTable, offer)).entries();
  ASSERT_GE(table.size(), 56);
  pb::HistoryRead all;
  *all.mutable_sight() = unwrap(call(pool, cluster::kDescribeHistory)).sight();
  const std::string copy = unwrap(call(pool, cluster::kReadHistory, all)).SerializeAsString();
  EXPECT_TRUE(copy.contains("acme"));
  EXPECT_FALSE(copy.contains(table.substr(table.size() - 40)));
}

}  // namespace
}  // namespace millpond::manager
