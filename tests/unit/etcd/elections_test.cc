// What the store's checks cost just after etcd has lost its leader.
#include "manager/etcd/http.h"
#include "runtime/base/probe.h"
#include "unit/etcd/cluster.h"
#include "unit/probe_count.h"

namespace millpond::etcd {
namespace {

Task<size_t> place_of_leader(Env& env, Options options) {
  Http http(env, options.credentials, {});
  for (size_t i = 0;; i = (i + 1) % options.endpoints.size()) {
    const std::string url = fmt::format("https://{}/metrics", options.endpoints[i]);
    if ((co_await http.get(url, 5s)).body.contains("etcd_server_is_leader 1")) co_return i;
  }
}

Task<> commit_in_a_new_term(Env& env, bool after_restart) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  Options options = cluster.options();
  const size_t leader = co_await place_of_leader(env, options);
  std::swap(options.endpoints[leader], options.endpoints.back());
  const ProbeCount comparisons("etcd.copies_agree");
  const auto store = open_store(env, options);
  co_await read_patiently(env, *store, "a");
  while (comparisons() == 0) co_await env.sleep(20ms);

  for (size_t i = 0; i < 3; ++i) {
    if (after_restart || i == leader) cluster.kill(i);
  }
  for (size_t i = 0; i < 3 && after_restart; ++i) cluster.spawn(i);
  const ProbeCount checks("etcd.commit_checked");
  for (int i = 0; !co_await attempt(store->commit(change(std::to_string(i), 0, ""))); ++i) {
    co_await env.sleep(50ms);
  }
  EXPECT_EQ(checks() != 0, after_restart);
}
TEST(Store, ChecksNoCommitForAnElectionAlone) {
  os::run([](Env& env) { return commit_in_a_new_term(env, false); });
}
TEST(Store, ChecksTheCommitsOfAMemberThatHasRestarted) {
  os::run([](Env& env) { return commit_in_a_new_term(env, true); });
}

Task<> pass_bytes(std::shared_ptr<Stream> from, std::shared_ptr<Stream> to) {
  while (const Result<Bytes> bytes = co_await attempt(from->read_some(1, kMiB))) to->write(*bytes);
  to->close();
}

Task<> refuse_only_the_first(Env& env, Listener& listener, std::string member) {
  (co_await listener.accept())->close();
  for (TaskGroup streams(env);;) {
    const std::shared_ptr<Stream> near = co_await listener.accept();
    const std::shared_ptr<Stream> far = co_await env.connect(member);
    streams.spawn(pass_bytes(near, far));
    streams.spawn(pass_bytes(far, near));
  }
}

// The second member refuses once, as one does that has no leader. The third has lost its power.
Task<> read_beside_a_silent_member(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  Options options = cluster.options();
  const auto second = env.listen("127.0.0.1:0");
  const auto third = env.listen("127.0.0.1:0");
  TaskGroup tasks(env);
  tasks.spawn(refuse_only_the_first(env, *second, options.endpoints[0]));
  options.endpoints.push_back(second->address());
  options.endpoints.push_back(third->address());
  const auto store = open_store(env, options);
  EXPECT_EQ(co_await os::error_of(store->read(lookup("a"))), std::nullopt);
}
TEST(Store, AsksAgainAMemberThatFailedWhileTheThirdIsSilent) {
  os::run(read_beside_a_silent_member);
}

}  // namespace
}  // namespace millpond::etcd
