#include "etcd/membership.h"
#include "io/task_group.h"
#include "unit/etcd/cluster.h"

namespace millpond::etcd {
namespace {

using os::error_of;

Task<size_t> count_learners(Env& env, const Options& options) {
  Membership membership(env, options.endpoints[2], options.credentials);
  co_return std::ranges::count_if(co_await membership.list(), &Membership::Member::is_learner);
}

Task<> thaw_soon(Env& env, TestCluster& cluster, size_t member) {
  co_await env.sleep(2500ms);
  cluster.signal(member, SIGCONT);
}

Task<> lose_members(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));
  EXPECT_EQ(co_await error_of(cluster.launch(0)), Code::kBusy);

  // The store is using member 0, and moves on from it even if it only freezes.
  cluster.signal(0, SIGSTOP);
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");

  // A member with data cannot show that it is recent, so it has no vote until it has caught up.
  // That holds even if the others are briefly without a leader.
  cluster.kill(0);
  cluster.signal(1, SIGSTOP);
  TaskGroup thawing(env);
  thawing.spawn(thaw_soon(env, cluster, 1));
  co_await cluster.launch(0);
  EXPECT_EQ(co_await count_learners(env, cluster.options()), 1);
  co_await cluster.await(0);
  EXPECT_EQ(co_await count_learners(env, cluster.options()), 0);

  // After a power cut, an empty member waits for the others, which start from their disks.
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  std::filesystem::remove_all(cluster.member(1).directory);
  co_await cluster.launch(0);
  EXPECT_EQ(co_await error_of(with_timeout(env, 1s, cluster.launch(1))), Code::kUnavailable);
  co_await cluster.launch(2);
  co_await with_timeout(env, 60s, cluster.launch(1));
  co_await cluster.await(1);

  Options through_it = cluster.options();
  through_it.endpoints = {through_it.endpoints[1]};
  const auto direct = open_store(env, through_it);
  EXPECT_EQ(value_in(co_await read_patiently(env, *direct, "a")), "kept");
  EXPECT_FALSE((co_await read_patiently(env, *store, "a")).went_back());
}
TEST(Members, CatchUpBeforeTheyVote) { os::run(lose_members); }

// etcd admits one learner at a time.
Task<> rejoin_past_a_dead_learner(Env& env) {
  TestCluster cluster(env, 5);
  co_await cluster.start_all();
  cluster.kill(0);
  co_await cluster.launch(0);
  cluster.kill(0);

  cluster.kill(1);
  co_await with_timeout(env, 60s, cluster.launch(1));
  co_await cluster.await(1);
  co_await with_timeout(env, 60s, cluster.launch(0));
  co_await cluster.await(0);
  EXPECT_EQ(co_await count_learners(env, cluster.options()), 0);
}
TEST(Members, ADeadLearnerKeepsNobodyOut) { os::run(rejoin_past_a_dead_learner); }

}  // namespace
}  // namespace millpond::etcd
