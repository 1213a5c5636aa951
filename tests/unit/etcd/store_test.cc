#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "manager/etcd/gateway.h"
#include "manager/etcd/transactions.h"
#include "manager/etcd/version.h"
#include "runtime/base/probe.h"
#include "unit/etcd/cluster.h"
#include "unit/probe_count.h"

namespace millpond::etcd {
namespace {

using os::error_of;

Task<> check_reads_and_commits(meta::Store& store) {
  const std::string odd("\0\xff\"\n", 4);
  const pb::CommitReply first = co_await store.commit(change("a/1", 0, odd));
  EXPECT_TRUE(first.applied());
  EXPECT_FALSE((co_await store.commit(change("a/1", 0, "late"))).applied());
  EXPECT_TRUE((co_await store.commit(change("a/1", first.revision(), ""))).applied());
  const pb::CommitReply last = co_await store.commit(change("a/2", 0, "two"));
  EXPECT_EQ(value_in(co_await store.read(lookup("a/1"))), "");
  EXPECT_EQ(value_in(co_await store.read(lookup("a/1", first.revision()))), odd);
  EXPECT_EQ((co_await store.read({})).revision(), last.revision());

  pb::ReadRequest range = lookup("a/");
  range.mutable_ranges(0)->set_end("a0");
  EXPECT_EQ((co_await store.read(range)).results(0).entries(1).revision(), last.revision());
  pb::ReadRequest recent = range;
  recent.mutable_ranges(0)->set_changed_after(last.revision() - 1);
  const pb::RangeResult changed = (co_await store.read(recent)).results(0);
  EXPECT_EQ(changed.entries_size(), 1);
  EXPECT_EQ(changed.count(), 2);
  range.mutable_ranges(0)->set_limit(1);
  const pb::ReadReply page = co_await store.read(range);
  EXPECT_TRUE(page.results(0).more());
  EXPECT_EQ(page.results(0).entries(0).key(), "a/1");

  pb::CommitRequest erase;
  erase.add_erases("a/2");
  co_await store.commit(erase);
  EXPECT_EQ(value_in(co_await store.read(lookup("a/2"))), "absent");
}

Task<> check_limits(Env& env, meta::Store& store) {
  std::vector<Task<pb::CommitReply>> commits;
  for (int i = 0; i < 40; ++i) {
    pb::CommitRequest wide;
    for (int j = 0; j < (i % 2 == 0 ? meta::kMaxOperations : 1); ++j) {
      wide.MergeFrom(
          change(fmt::format("wide/{}/{}", i, j), 0, std::string(i == 0 ? 8000 : 9, 'x')));
    }
    commits.push_back(store.commit(wide));
  }
  for (const auto& reply : co_await gather(env, std::move(commits))) EXPECT_TRUE(reply.applied());

  pb::CommitRequest twice = change("b", 0, "");
  twice.add_erases("b");
  EXPECT_EQ(co_await error_of(store.commit(twice)), Code::kInvalid);
  EXPECT_EQ(co_await error_of(store.commit(change("b", 0, std::string(2 * kMiB, 'x')))),
            Code::kInvalid);
}

Task<> check_a_stale_read_fails_alone(Env& env, meta::Store& store, const Options& options) {
  const int64_t now = (co_await store.read({})).revision();
  Gateway gateway(env, options.endpoints, options.credentials);
  co_await gateway.call("kv/compaction", fmt::format(R"({{"revision":"{}"}})", now), 10s);
  std::vector<Task<std::optional<Code>>> reads;
  for (const int64_t revision : {now, now - 1, int64_t{0}, now + 1}) {
    reads.push_back(error_of(store.read(lookup("a/1", revision))));
  }
  const std::vector<std::optional<Code>> expected{{}, Code::kStale, {}, Code::kStale};
  EXPECT_EQ(co_await gather(env, std::move(reads)), expected);
  EXPECT_GT(probe_counts()["etcd.batch_split"], 0);
}

Task<> check_strangers_are_refused(Env& env, Options options) {
  const os::ScratchDirectory directory;
  create_authority(directory.path());
  const Credentials foreign = issue_certificate(directory.path(), "client");
  for (const Credentials& credentials :
       {Credentials{options.credentials.authority, foreign.certificate, foreign.key},
        Credentials{foreign.authority, options.credentials.certificate, options.credentials.key}}) {
    const auto store =
        open_store(env, {.endpoints = options.endpoints, .credentials = credentials});
    EXPECT_EQ(co_await error_of(store->read({})), Code::kUnavailable);
  }
}

// That is what makes its revision certain.
Task<> check_an_empty_commit_is_logged(Env& env, meta::Store& store, const Options& options) {
  Gateway gateway(env, options.endpoints, options.credentials);
  const auto raft_index = [](const std::string& status) {
    return std::stoull(nlohmann::json::parse(status).at("raftIndex").get<std::string>());
  };
  const int64_t revision = (co_await store.read({})).revision();
  const uint64_t before = raft_index(co_await gateway.call("maintenance/status", "{}", 10s));
  EXPECT_EQ((co_await store.commit({})).revision(), revision);
  EXPECT_GT(raft_index(co_await gateway.call("maintenance/status", "{}", 10s)), before);
}

Task<std::vector<pb::Change>> changes_between(meta::Store& store, int64_t after, int64_t through) {
  std::vector<pb::Change> all;
  while (after < through) {
    const Result<pb::Changes> some = co_await attempt(store.changes(after));
    if (!some && some.error().code() == Code::kUnavailable) continue;
    const pb::Changes changes = unwrap(some);
    all.insert(all.end(), changes.changes().begin(), changes.changes().end());
    after = all.back().revision();
  }
  co_return all;
}

Task<> check_changes(Env& env, meta::Store& store, Options options) {
  const std::string large(900 * kKiB, 'x');
  const int64_t first = (co_await store.commit(change("w/1", 0, large))).revision();
  EXPECT_EQ((co_await changes_between(store, first - 1, first)).at(0).puts(0).value(), large);
  options.prefix = "other/";
  const auto other = open_store(env, options);
  co_await other->commit(change("w/1", 0, ""));
  pb::CommitRequest both = change("w/2", 0, "two");
  both.add_erases("w/1");
  const int64_t last = (co_await store.commit(both)).revision();
  const std::vector<pb::Change> changes = co_await changes_between(store, first, last);
  EXPECT_EQ(changes.at(0).revision(), first + 1);
  EXPECT_TRUE(changes.at(0).puts().empty());
  EXPECT_EQ(changes.at(1).puts(0).key(), "w/2");
  EXPECT_EQ(changes.at(1).erases(0), "w/1");

  Gateway gateway(env, options.endpoints, options.credentials);
  co_await gateway.call("kv/compaction", fmt::format(R"({{"revision":"{}"}})", last), 1min);
  EXPECT_EQ(co_await error_of(changes_between(store, first, last)), Code::kStale);
}

TEST(Version, OnlySupportedReleasesPass) {
  for (const char* good : {"3.4.16", "3.4.23", "3.5.16", "3.6.0-rc.1"}) {
    EXPECT_NO_THROW(supported_version(fmt::format("etcd Version: {}\nGit SHA: x\n", good))) << good;
  }
  for (const char* bad : {"3.3.25", "3.4.9", "3.5.15", "3.7.0", "4.0.0", "3.4", ""}) {
    EXPECT_THROW(supported_version(fmt::format("etcd Version: {}\n", bad)), Error) << bad;
  }
}

LOOP_TEST(Store, AsksWhoIsUpOverOneConnectionHoweverManyAsk) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const std::unique_ptr<meta::Store> store = open_store(env, cluster.options());
  const auto descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  co_await store->members();
  const ptrdiff_t before = descriptors();
  std::vector<Task<std::vector<meta::Store::Member>>> requesters;
  requesters.reserve(100);
  for (int i = 0; i < 100; ++i) requesters.push_back(store->members());
  for (const auto& members : co_await gather(env, std::move(requesters)))
    EXPECT_TRUE(members.at(0).up);
  EXPECT_EQ(descriptors(), before);
}

LOOP_TEST(Store, KeepsItsContract) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await check_reads_and_commits(*store);
  co_await check_limits(env, *store);
  co_await check_a_stale_read_fails_alone(env, *store, cluster.options());
  co_await check_an_empty_commit_is_logged(env, *store, cluster.options());
  co_await check_changes(env, *store, cluster.options());
  co_await check_strangers_are_refused(env, cluster.options());
}

// Of two commits that each write one key provided that the other's is absent, one must fail.
Task<> check_rivals(Env& env, meta::Store& store) {
  std::vector<Task<pb::CommitReply>> commits;
  for (int i = 0; i < 1000; ++i) {
    pb::CommitRequest request = change(fmt::format("key/{}", i), 0, "mine");
    request.add_compares()->set_key(fmt::format("key/{}", i ^ 1));
    request.add_compares()->set_key("read by all");
    commits.push_back(store.commit(request));
  }
  const std::vector<pb::CommitReply> replies = co_await gather(env, std::move(commits), 300);
  std::map<int64_t, uint32_t> revisions;  // with the commits that share each
  std::vector<Task<pb::ReadReply>> reads;
  for (size_t i = 0; i < replies.size(); ++i) {
    EXPECT_NE(replies[i].applied(), replies[i ^ 1].applied());
    if (replies[i].applied()) ++revisions[replies[i].revision()];
    reads.push_back(store.read(lookup(fmt::format("key/{}", i))));
  }
  EXPECT_LT(revisions.size(), 100);
  const std::vector<pb::ReadReply> found = co_await gather(env, std::move(reads));
  for (size_t i = 0; i < replies.size(); ++i) {
    EXPECT_EQ(value_in(found[i]), replies[i].applied() ? "mine" : "absent");
    EXPECT_EQ(replies[i].makers(), replies[i].applied() ? revisions[replies[i].revision()] : 0);
    if (!replies[i].applied()) continue;
    EXPECT_EQ(found[i].results(0).entries(0).revision(), replies[i].revision());
  }
  pb::CommitRequest erasure;
  erasure.add_erases("key/0");
  erasure.add_erases("key/1");
  EXPECT_EQ((co_await store.commit(erasure)).makers(), 1);
  EXPECT_EQ((co_await store.commit(erasure)).makers(), 0);
}

Task<> batch_rivals(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await check_rivals(env, *store);
}
TEST(Store, BatchesOnlyCommitsThatDoNotConflict) { os::run(batch_rivals); }

Task<> go_back_in_time(Env& env) {
  TestCluster cluster(env, 1);
  const std::string data = cluster.member(0).directory;
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  cluster.kill(0);
  std::filesystem::copy(data, data + ".old", std::filesystem::copy_options::recursive);
  EXPECT_EQ(co_await error_of(store->read({})), Code::kUnavailable);

  co_await cluster.start_all();
  co_await store->commit(change("a", 0, "lost"));
  EXPECT_FALSE((co_await store->read({})).went_back());
  cluster.kill(0);
  std::filesystem::remove_all(data);
  EXPECT_FALSE(co_await attempt(with_timeout(env, 3s, cluster.launch(0)))) << "it started empty";

  std::filesystem::remove_all(data);
  std::filesystem::rename(data + ".old", data);
  co_await cluster.start_all();
  EXPECT_TRUE((co_await read_patiently(env, *store, "a")).went_back());
}
TEST(Store, NoticesEtcdGoingBackInTime) { os::run(go_back_in_time); }

// Stands between a store and a member, and can break a connection just as an answer comes.
class Relay {
 public:
  Relay(Env& env, std::string member)
      : env_(env), member_(std::move(member)), listener_(env.listen("127.0.0.1:0")), tasks_(env) {
    tasks_.spawn(accept());
  }

  std::string address() const { return listener_->address(); }
  void lose_next_answer() { losing_ = true; }

 private:
  Task<> accept() {
    while (true) {
      const std::shared_ptr<Stream> near = co_await listener_->accept();
      const std::shared_ptr<Stream> far = co_await env_.connect(member_);
      tasks_.spawn(forward(near, far, false));
      tasks_.spawn(forward(far, near, true));
    }
  }

  Task<> forward(std::shared_ptr<Stream> from, std::shared_ptr<Stream> to, bool answers) {
    while (const Result<Bytes> bytes = co_await attempt(from->read_some(1, kMiB))) {
      if (answers && std::exchange(losing_, false)) break;
      to->write(*bytes);
    }
    to->close();
  }

  Env& env_;
  std::string member_;
  std::unique_ptr<Listener> listener_;
  bool losing_ = false;
  TaskGroup tasks_;
};

// A second copy would find the first one's change, and be answered "not applied".
Task<> lose_an_answer(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  Options options = cluster.options();
  Relay relay(env, options.endpoints[0]);
  options.endpoints.insert(options.endpoints.begin(), relay.address());
  const auto store = open_store(env, options);
  const auto comparisons = probe_counts()["etcd.copies_agree"];
  co_await store->read({});
  // Or the answer that is lost would be one of the comparison's.
  while (probe_counts()["etcd.copies_agree"] == comparisons) co_await env.sleep(10ms);

  relay.lose_next_answer();
  EXPECT_EQ(co_await error_of(store->commit(change("a", 0, "applied"))), Code::kUnavailable);
  EXPECT_EQ(value_in(co_await store->read(lookup("a"))), "applied");
}
TEST(Store, NeverResendsACommitWhoseAnswerIsLost) { os::run(lose_an_answer); }

Task<> freeze_the_member_in_use(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));

  cluster.signal(0, SIGSTOP);
  const auto read = co_await attempt(store->read(lookup("a")));
  EXPECT_TRUE(!read && std::string(read.error().what()).contains("fallen silent"));
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Store, LeavesAFrozenMemberBeforeItsCallsTimeOut) { os::run(freeze_the_member_in_use); }

Task<size_t> find_leader(Env& env, Options options) {
  Http http(env, options.credentials, {});
  for (size_t i = 0;; i = (i + 1) % options.endpoints.size()) {
    const std::string url = fmt::format("https://{}/metrics", options.endpoints[i]);
    if ((co_await http.get(url, 5s)).body.contains("etcd_server_is_leader 1")) co_return i;
  }
}

Task<> keep_reading(Env& env, meta::Store& store) {
  for (;; co_await env.sleep(100ms)) co_await read_patiently(env, store, "a");
}

Task<> freeze_the_leader(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  Options options = cluster.options();
  const size_t leader = co_await find_leader(env, options);
  std::swap(options.endpoints[leader], options.endpoints.back());
  const auto store = open_store(env, options);
  co_await read_patiently(env, *store, "a");

  cluster.signal(leader, SIGSTOP);
  co_await env.sleep(100ms);
  TaskGroup reader(env);
  reader.spawn(keep_reading(env, *store));
  const auto done = co_await attempt(store->commit(change("a", 0, "")));
  EXPECT_TRUE(!done && !std::string(done.error().what()).contains("timed out"));
}
TEST(Store, DoesNotWaitOutACommitThatWentToADeadLeader) { os::run(freeze_the_leader); }

// etcd fails the reads that wait when it gets a new leader.
Task<> read_through_an_election(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const Options options = cluster.options();
  const size_t leader = co_await find_leader(env, options);
  Gateway gateway(env, options.endpoints, options.credentials, Gateway::Dialect::kGrpc);
  gateway.turn_to((leader + 2) % 3);
  const auto reads = std::make_shared<ReadBatch>();
  pb::ReadRequest read = lookup("a");
  reads->try_add(read);

  cluster.signal(leader, SIGSTOP);
  const auto answer = co_await attempt(send<ReadBatch>(env, gateway, options.prefix, reads, 60s));
  EXPECT_TRUE(answer || !std::string(answer.error().what()).contains("leader changed"));
}
TEST(Store, AnElectionSendsNoReadOnToTheDeadLeader) { os::run(read_through_an_election); }

Task<> commit_one(meta::Store& store, pb::CommitRequest request, int& answered) {
  if (co_await attempt(store.commit(request))) ++answered;
}

Task<> commit_many(Env& env, meta::Store& store, int count, int64_t expected, bool urgent,
                   int& answered) {
  std::vector<Task<>> commits;
  commits.reserve(count);
  for (int i = 0; i < count; ++i) {
    pb::CommitRequest request = change(fmt::format("{}/{}", urgent, i), expected, "");
    request.set_urgent(urgent);
    commits.push_back(commit_one(store, request, answered));
  }
  co_await run_all(env, std::move(commits));
}

Task<> commit_in_bursts(Env& env) {
  constexpr int kBatch = 128;
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");

  const ProbeCount checks("etcd.failures_checked");
  int refused = 0;
  co_await commit_many(env, *store, 100, /*expected=*/1, /*urgent=*/false, refused);
  EXPECT_EQ(refused, 100);
  EXPECT_LE(checks(), 5);

  int ordinary = 0;
  int urgent = 0;
  const Time began = env.now();
  TaskGroup others(env);
  others.spawn(commit_many(env, *store, 24 * kBatch, 0, /*urgent=*/false, ordinary));
  co_await commit_many(env, *store, 24 * kBatch, 0, /*urgent=*/true, urgent);
  EXPECT_LE(ordinary, (5 + (env.now() - began) / 250ms) * kBatch);
}
TEST(Store, ChecksFailuresTogetherAndLetsUrgentBurstsPass) { os::run(commit_in_bursts); }

Task<> commit_at_leisure(Env& env, meta::Store& store, int number, Duration after) {
  co_await env.sleep(after);
  pb::CommitRequest request = change(fmt::format("leisure/{}", number), 0, "");
  request.set_can_wait(true);
  EXPECT_TRUE((co_await store.commit(request)).applied());
}

// As many a second as a storm of 480 desktops makes.
Task<> commit_as_a_storm_does(Env& env) {
  constexpr int kCommits = 400;
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");
  const Revision before = (co_await store->commit({})).revision();
  const Time began = env.now();
  TaskGroup storm(env);
  for (int i = 0; i < kCommits; ++i) storm.spawn(commit_at_leisure(env, *store, i, i * 5ms));
  co_await storm.join();
  EXPECT_LE((co_await store->commit({})).revision() - before,
            1 + ((env.now() - began) / meta::kLeisure) + (kCommits / 96));

  // One that is awaited takes along those that wait.
  pb::CommitRequest waiting = change("waiting", 0, "");
  waiting.set_can_wait(true);
  std::vector<Task<pb::CommitReply>> both;
  both.push_back(store->commit(waiting));
  both.push_back(store->commit(change("awaited", 0, "")));
  const std::vector<pb::CommitReply> replies = co_await gather(env, std::move(both));
  EXPECT_EQ(replies[0].revision(), replies[1].revision());
}
TEST(Store, LetsCommitsThatCanWaitShareFewTransactions) { os::run(commit_as_a_storm_does); }

// As the hosts that report the boots of one image are. A transaction can carry only one of them.
Task<> commit_as_rivals_at_leisure(Env& env) {
  // With a wait for each, the last would be turned away after 6 s.
  constexpr int kRivals = 30;
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");
  pb::CommitRequest request = change("image", 0, "");
  request.set_can_wait(true);
  std::vector<Task<pb::CommitReply>> rivals;
  rivals.reserve(kRivals);
  for (int i = 0; i < kRivals; ++i) rivals.push_back(store->commit(request));
  const std::vector<pb::CommitReply> replies = co_await gather(env, std::move(rivals));
  EXPECT_EQ(std::ranges::count_if(replies, &pb::CommitReply::applied), 1);
}
TEST(Store, HoldsACommitBackForCompanyOnlyOnce) { os::run(commit_as_rivals_at_leisure); }

Task<> keep_rushing(Env& env, meta::Store& store) {
  for (int answered = 0;;) co_await commit_many(env, store, 64, 0, /*urgent=*/true, answered);
}

Task<> read_in_a_long_rush(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");
  TaskGroup rush(env);
  rush.spawn(keep_rushing(env, *store));
  const Time began = env.now();
  for (int i = 0; i < 100; ++i) co_await attempt(store->read(lookup("a")));
  EXPECT_LT(env.now() - began, 20s);  // 25 s, if each yields
}
TEST(Store, HoldsReadsBackOnlyAtTheStartOfARush) { os::run(read_in_a_long_rush); }

Task<> commit_in_a_long_rush(Env& env) {
  constexpr int kCommits = 1024;
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");
  const Time began = env.now();
  TaskGroup rush(env);
  for (int i = 0; i < 2; ++i) rush.spawn(keep_rushing(env, *store));
  int ordinary = 0;
  TaskGroup others(env);
  others.spawn(commit_many(env, *store, kCommits, 0, /*urgent=*/false, ordinary));
  co_await env.sleep_until(began + 2500ms);
  EXPECT_LE(ordinary, (3 * 128) + (11 * 16));  // the first three batches may be ahead of the rush
  rush.cancel();
  co_await others.join();
}
TEST(Store, LetsOtherCommitsOnlyTrickleAtTheStartOfARush) { os::run(commit_in_a_long_rush); }

// Returns a tracer, which ends with the process.
pid_t delay_syncs(pid_t process, Duration delay = 500ms) {
  const std::string pid = std::to_string(process);
  const std::string inject = fmt::format("-einject=fdatasync:delay_exit={}ms", delay / 1ms);
  const pid_t tracer = fork();
  if (tracer != 0) return tracer;
  execlp("strace", "strace", "-qqf", "-o/dev/null", "-etrace=fdatasync", inject.c_str(), "-p",
         pid.c_str(), nullptr);
  _exit(127);
}

Task<> commit_to_a_slow_drive(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const pid_t tracer = delay_syncs(cluster.pid(0));
  int desertions = 0;
  for (int i = 0; i < 6; ++i) {
    const auto store = open_store(env, cluster.options());
    const auto done = co_await attempt(store->commit(change(std::to_string(i), 0, "")));
    if (!done && std::string(done.error().what()).contains("fallen silent")) ++desertions;
  }
  EXPECT_LE(desertions, 1);  // a busy machine may really hold a member up
  EXPECT_EQ(waitpid(tracer, nullptr, WNOHANG), 0);
  kill(tracer, SIGKILL);
  waitpid(tracer, nullptr, 0);
}
TEST(Store, StaysWithAMemberWhoseDriveIsSlow) { os::run(commit_to_a_slow_drive); }

// It takes longer than a call waits for a silent etcd.
Task<> queue_for_a_slow_drive(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "a");
  std::array<pid_t, 3> tracers{};
  for (size_t i = 0; i < 3; ++i) tracers[i] = delay_syncs(cluster.pid(i), 200ms);
  std::vector<Task<Result<pb::CommitReply>>> commits;
  for (int i = 0; i < 12 * 3 * 128; ++i) {
    pb::CommitRequest request = change(std::to_string(i), 0, "");
    request.set_urgent(true);
    commits.push_back(attempt(store->commit(request)));
  }
  int turned_away = 0;
  int failed = 0;  // a busy machine may really hold etcd up
  for (const auto& reply : co_await gather(env, std::move(commits))) {
    if (reply) continue;
    ++(std::string_view(reply.error().what()).contains("did not answer in time") ? turned_away
                                                                                 : failed);
  }
  EXPECT_TRUE(turned_away == 0 || failed > 0) << turned_away;
  for (const pid_t tracer : tracers) {
    kill(tracer, SIGKILL);
    waitpid(tracer, nullptr, 0);
  }
}
TEST(Store, TurnsNobodyAwayFromAQueueThatMoves) { os::run(queue_for_a_slow_drive); }

}  // namespace
}  // namespace millpond::etcd
