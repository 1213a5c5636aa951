#include "unit/etcd/cluster.h"

namespace millpond::etcd {
namespace {

// A recovered etcd counts from 1 again, and so passes the revisions of the one before.
LOOP_TEST(Watches, GiveNoChangeOfAnEtcdThatHasBeenReplaced) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const auto witness = open_store(env, cluster.options());
  const int64_t taken = (co_await store->commit(change("a", 0, "former"))).revision();
  co_await store->changes(taken - 1);
  co_await store->commit(change("b", 0, "former"));
  // A new watch hears of it later than an open one.
  co_await witness->changes(taken);

  cluster.reinstall(0);
  co_await cluster.start_all();
  co_await read_patiently(env, *store, "a");
  EXPECT_EQ((co_await store->commit(change("a", 0, "present"))).revision(), taken);
  co_await store->commit(change("b", 0, "present"));
  EXPECT_EQ((co_await store->changes(taken)).changes(0).puts(0).value(), "present");
}

}  // namespace
}  // namespace millpond::etcd
