#include "manager/etcd/watches.h"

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

// Two clusters stand for a member whose history has parted from that of the others.
LOOP_TEST(Watches, GiveNoChangeThatOnlyOneMemberHas) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const int64_t made = (co_await store->commit(change("a", 0, "sound"))).revision();
  const std::string sound = cluster.options().endpoints.front();
  TestCluster other(env, 1, &cluster);
  co_await other.start_all();
  EXPECT_EQ((co_await open_store(env, other.options())->commit(change("a", 0, "?"))).revision(),
            made);

  Options mixed = other.options();
  mixed.endpoints.insert(mixed.endpoints.end(), {sound, sound});
  Gateway gateway(env, mixed.endpoints, mixed.credentials, Gateway::Dialect::kGrpc);
  Watches watches(env, gateway, mixed.prefix, [] {});
  Result<pb::Changes> changes;
  do {
    changes = co_await attempt(watches.changes(made - 1));
  } while (!changes);
  EXPECT_EQ(changes->changes(0).puts(0).value(), "sound");
}

LOOP_TEST(Watches, GoOnWhicheverMemberIsPaused) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  for (size_t paused = 0; paused < 3; ++paused) {
    cluster.signal(paused, SIGSTOP);
    const std::string key = std::to_string(paused);
    while (!co_await attempt(store->commit(change(key, 0, key)))) co_await env.sleep(50ms);
    const int64_t made = (co_await read_patiently(env, *store, key)).revision();
    Result<pb::Changes> changes;
    for (const Time limit = env.now() + 60s; env.now() < limit;) {
      changes = co_await attempt(store->changes(made - 1));
      if (changes) break;
    }
    EXPECT_EQ(unwrap(changes).changes(0).puts(0).key(), key);
    cluster.signal(paused, SIGCONT);
  }
}

}  // namespace
}  // namespace millpond::etcd
