#include <fstream>

#include "manager/etcd/attendance.h"
#include "manager/etcd/membership.h"
#include "manager/etcd/roll_call.h"
#include "runtime/base/address.h"
#include "runtime/io/task_group.h"
#include "unit/etcd/cluster.h"

namespace millpond::etcd {
namespace {

using os::error_of;

Task<size_t> count_learners(Env& env, const Options& options) {
  Membership membership(env, options.endpoints[2], options.credentials);
  co_return std::ranges::count_if((co_await membership.list()).members,
                                  &Membership::Member::is_learner);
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

  // An empty member does not start beside one that runs with no quorum.
  for (size_t i = 1; i < 3; ++i) cluster.kill(i);
  std::filesystem::remove_all(cluster.member(1).directory);
  EXPECT_EQ(co_await error_of(with_timeout(env, 5s, cluster.launch(1))), Code::kUnavailable);
  co_await cluster.restart({1, 2});

  // After a power cut, an empty member waits for the others, which start from their disks.
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  std::filesystem::remove_all(cluster.member(1).directory);
  EXPECT_EQ(co_await error_of(with_timeout(env, 2s, cluster.restart({0, 1}))), Code::kUnavailable);
  EXPECT_FALSE(cluster.is_running(1));
  co_await cluster.restart({0, 1, 2});

  Options through_it = cluster.options();
  through_it.endpoints = {through_it.endpoints[1]};
  const auto direct = open_store(env, through_it);
  EXPECT_EQ(value_in(co_await read_patiently(env, *direct, "a")), "kept");
  EXPECT_FALSE((co_await read_patiently(env, *store, "a")).went_back());
}
TEST(Members, CatchUpBeforeTheyVote) { os::run(lose_members); }

Task<Duration> election_timeout(Env& env) {
  constexpr std::string_view kFlag = "--election-timeout=";
  TestCluster cluster(env, 1);
  const Start start = co_await prepare_member(cluster.network(), cluster.member(0));
  Duration timeout = 1s;
  for (const std::string& argument : start.arguments) {
    if (argument.starts_with(kFlag)) timeout = 1ms * std::stoi(argument.substr(kFlag.size()));
  }
  co_return timeout;
}

// A voter syncs before it answers, and a candidate waits only so long.
Task<> wait_for_slow_votes(Env& env) {
  const Duration timeout = co_await election_timeout(env);
  EXPECT_GE(timeout, 1s);
}
TEST(Members, ElectALeaderWhileSyncsTakeMostOfASecond) { os::run(wait_for_slow_votes); }

// A member that rejoins as a learner gets a new one.
Task<std::string> id_of(Env& env, const TestCluster& cluster, size_t member) {
  const MemberOptions options = cluster.member(member);
  const MemberAddress& address = options.members[member];
  Membership membership(env, address.client, options.credentials);
  const std::vector<Membership::Member> members = (co_await membership.list()).members;
  co_return std::ranges::find(members, address.peer, &Membership::Member::peer)->id;
}

// Only members 0 and 1 have the commit, and 0 then forgets it.
Task<> restore_an_old_disk(Env& env) {
  namespace fs = std::filesystem;
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const std::string laggard = co_await id_of(env, cluster, 2);
  cluster.kill(2);
  co_await read_patiently(env, *store, "a");
  co_await store->commit(change("b", 0, "in the copy"));
  const std::string disk = cluster.member(0).directory;
  cluster.signal(0, SIGSTOP);
  fs::copy(disk, disk + ".old", fs::copy_options::recursive);
  cluster.signal(0, SIGCONT);
  co_await read_patiently(env, *store, "a");
  EXPECT_TRUE((co_await store->commit(change("a", 0, "kept"))).applied());
  for (size_t i = 0; i < 2; ++i) cluster.kill(i);
  fs::remove_all(disk);
  fs::rename(disk + ".old", disk);

  EXPECT_EQ(co_await error_of(with_timeout(env, 4s, cluster.restart({0, 2}))), Code::kUnavailable);
  EXPECT_FALSE(cluster.is_running(0) || cluster.is_running(2));
  co_await cluster.restart({0, 2, 1});
  EXPECT_NE(co_await id_of(env, cluster, 2), laggard);
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, AnOldDiskOutvotesNoCommit) { os::run(restore_an_old_disk); }

// Only members 1 and 2 have the commit, and 1 then forgets that it ever ran.
Task<> reinstall_a_machine(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  cluster.kill(0);
  co_await read_patiently(env, *store, "a");
  EXPECT_TRUE((co_await store->commit(change("a", 0, "kept"))).applied());
  cluster.kill(2);
  cluster.reinstall(1);

  EXPECT_EQ(co_await error_of(with_timeout(env, 3s, cluster.restart({0, 1}))), Code::kUnavailable);
  EXPECT_FALSE(cluster.is_running(0) || cluster.is_running(1));
  co_await cluster.restart({0, 1, 2});
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");

  // It answers the roll call of one that restarts, while the third runs with no quorum.
  cluster.kill(2);
  cluster.reinstall(1);
  co_await cluster.restart({1, 2});
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, AReinstalledOneNeitherFoundsNorVotes) { os::run(reinstall_a_machine); }

// Member 0 comes back with the longer log of a cluster that has it as its only member.
Task<> bring_another_clusters_folder(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  cluster.reinstall(0);
  MemberOptions alone = cluster.member(0);
  alone.members.resize(1);
  co_await cluster.launch_as(0, alone);
  co_await cluster.await(0);
  Options through_it = cluster.options();
  through_it.endpoints.resize(1);
  const auto stranger = open_store(env, through_it);
  for (int i = 0; i < 30; ++i) co_await stranger->commit(change(std::to_string(i), 0, "other"));
  cluster.kill(0);

  co_await cluster.restart({0, 1, 2});
  EXPECT_EQ(value_in(co_await read_patiently(env, *stranger, "a")), "kept");
  const auto is_kept = [](const auto& entry) {
    return entry.path().filename().string().starts_with("kept-");
  };
  EXPECT_EQ(std::ranges::count_if(std::filesystem::directory_iterator(alone.directory), is_kept),
            1);
}
TEST(Members, OneWithAnotherClustersFolderDrawsNobodyIn) { os::run(bring_another_clusters_folder); }

// Members 1 and 2 accept only member 0's certificate, and so not each other's.
Task<> cut_the_followers_apart(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const Options options = cluster.options();
  const std::string transfer =
      fmt::format(R"({{"targetID":"{}"}})", co_await id_of(env, cluster, 0));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  const Credentials other = cluster.other_credentials();
  cluster.spawn(0, {"--peer-cert-file=" + other.certificate, "--peer-key-file=" + other.key});
  for (size_t i = 1; i < 3; ++i) cluster.spawn(i, {"--peer-cert-allowed-cn=other"});

  const auto store = open_store(env, options);
  Gateway gateway(env, options.endpoints, options.credentials);
  const std::vector<std::vector<std::string>> wanted{
      {}, {options.endpoints[2]}, {options.endpoints[1]}};
  std::vector<std::vector<std::string>> unreached;
  for (const Time deadline = env.now() + 60s; unreached != wanted && env.now() < deadline;) {
    gateway.turn_to(1 + env.random() % 2);
    co_await attempt(gateway.call("maintenance/transfer-leadership", transfer, 1s));
    unreached.clear();
    for (const auto& member : co_await store->members()) unreached.push_back(member.unreached);
    co_await env.sleep(100ms);
  }
  EXPECT_EQ(unreached, wanted);
}
TEST(Members, AreSeenToLackALinkBetweenThem) { os::run(cut_the_followers_apart); }

TEST(Members, AreSeenToLoseALinkThatEtcdCountsTwice) {
  LinkGauge gauge;
  const auto is_linked_at = [&](int count, int started) {
    constexpr auto kMetrics =
        "etcd_network_active_peers{{Local=\"a\",Remote=\"b\"}} {}\nprocess_start_time_seconds {}\n";
    return gauge.links_in(fmt::format(kMetrics, count, started)).contains(0xb);
  };
  EXPECT_TRUE(is_linked_at(2, 100));
  EXPECT_FALSE(is_linked_at(1, 100));
  EXPECT_TRUE(is_linked_at(2, 100));
  EXPECT_TRUE(is_linked_at(1, 200));
  EXPECT_FALSE(is_linked_at(0, 200));
}

// Members 1 and 2 run, and accept only the certificate that this returns for member 0.
MemberOptions run_the_others_apart(TestCluster& cluster) {
  for (size_t i = 1; i < 3; ++i) cluster.spawn(i, {"--peer-cert-allowed-cn=other"});
  MemberOptions between = cluster.member(0);
  between.credentials = cluster.other_credentials();
  return between;
}

Task<> restart_between_cut_followers(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));
  for (size_t i = 0; i < 3; ++i) {
    Options through_it = cluster.options();
    through_it.endpoints = {through_it.endpoints[i]};
    co_await read_patiently(env, *open_store(env, through_it), "a");
  }
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  co_await with_timeout(env, 60s, cluster.launch_as(0, run_the_others_apart(cluster)));
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, OneThatAloneReachesBothOthersMakesAQuorum) { os::run(restart_between_cut_followers); }

Task<> commit_patiently(Env& env, meta::Store& store, std::string key) {
  while (value_in(co_await read_patiently(env, store, key)) != "kept") {
    co_await attempt(store.commit(change(key, 0, "kept")));
  }
}

// As an operator may make them: only their machines' names differ.
void give_one_subject(const TestCluster& cluster) {
  for (size_t i = 0; i < 3; ++i) {
    const MemberOptions member = cluster.member(i);
    const Credentials made =
        issue_certificate(std::filesystem::path(member.credentials.key).parent_path(), "our etcd",
                          {host_of(member.self().peer), "127.0.0.1", member.name + ".test"});
    std::filesystem::rename(made.certificate, member.credentials.certificate);
    std::filesystem::rename(made.key, member.credentials.key);
  }
}

// Only members 0 and 1 have the last commit, and 0 then forgets it. Its log is then better than
// that of 2, or else worse.
Task<> put_an_old_disk_between_cut_followers(Env& env, bool beats_the_laggard,
                                             bool have_one_subject = false) {
  namespace fs = std::filesystem;
  TestCluster cluster(env, 3);
  if (have_one_subject) give_one_subject(cluster);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const auto commit = [&](const char* key) { return commit_patiently(env, *store, key); };
  const std::string disk = cluster.member(0).directory;
  const auto copy = [&] {
    cluster.signal(0, SIGSTOP);
    fs::copy(disk, disk + ".old", fs::copy_options::recursive);
    cluster.signal(0, SIGCONT);
  };
  if (!beats_the_laggard) {
    copy();
    co_await commit("b");
    Membership laggard(env, cluster.options().endpoints[2], cluster.options().credentials);
    while (!co_await attempt(laggard.list())) co_await env.sleep(50ms);
  }
  cluster.kill(2);
  co_await commit("c");
  if (beats_the_laggard) copy();
  co_await commit("a");
  for (size_t i = 0; i < 2; ++i) cluster.kill(i);
  fs::remove_all(disk);
  fs::rename(disk + ".old", disk);

  co_await with_timeout(env, 90s, cluster.launch_as(0, run_the_others_apart(cluster)));
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, OneThatIsBehindElectsTheBestOfTwoThatCannotReachEachOther) {
  os::run([](Env& env) { return put_an_old_disk_between_cut_followers(env, true); });
}
TEST(Members, OneThatCouldElectTheWorseOfTwoHearsOnlyTheBetter) {
  os::run([](Env& env) { return put_an_old_disk_between_cut_followers(env, false); });
}
TEST(Members, TheBetterOfTwoIsToldApartThoughTheirCertificatesHaveOneSubject) {
  os::run([](Env& env) { return put_an_old_disk_between_cut_followers(env, false, true); });
}

Task<> vouch_between_cut_followers(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  const MemberOptions between = run_the_others_apart(cluster);
  // This one stands too seldom to be heard, so nothing shows how far its log goes.
  cluster.kill(2);
  cluster.spawn(2, {"--peer-cert-allowed-cn=other", kFollowingFlags[0], kFollowingFlags[1]});
  TaskGroup starting(env);
  starting.spawn(cluster.launch_as(0, between));
  co_await env.sleep(10s);
  EXPECT_FALSE(cluster.is_running(0));

  for (size_t i = 1; i < 3; ++i) {
    co_await start_without(cluster.network(), between.members, cluster.member(i).name);
  }
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, OneThatCannotCompareItsLogStartsOnTheOperatorsWord) {
  os::run(vouch_between_cut_followers);
}

Task<> excuse_soon(Env& env, TestCluster& cluster, size_t absent) {
  co_await env.sleep(2s);
  const MemberOptions options = cluster.member(absent);
  EXPECT_EQ(co_await start_without(cluster.network(), options.members, options.name), 2);
}

Task<> lose_a_machine_in_a_power_cut(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  co_await store->commit(change("a", 0, "kept"));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  TaskGroup excusing(env);
  excusing.spawn(excuse_soon(env, cluster, 1));
  co_await cluster.restart({0, 2});
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "kept");
}
TEST(Members, StartWithoutOneThatTheOperatorExcuses) { os::run(lose_a_machine_in_a_power_cut); }

Task<> take_turn(std::optional<RollCall>& call) {
  co_await call->require_turn();
  call.reset();
}

// No etcd starts, which is how one looks while it reads a large database.
Task<> ask_just_after_the_first(Env& env) {
  TestCluster cluster(env, 3);
  std::array<MemberOptions, 3> options;
  std::array<std::optional<RollCall>, 3> calls;
  for (size_t i = 0; i < 3; ++i) {
    options[i] = cluster.member(i);
    calls[i].emplace(cluster.network(), options[i], Log{.cluster = 1, .last = {1, 9 - i}});
  }
  EXPECT_FALSE(co_await attempt(calls[2]->require_turn()));
  TaskGroup first(env);
  first.spawn(take_turn(calls[0]));
  co_await env.sleep(50ms);
  EXPECT_TRUE(co_await attempt(calls[1]->require_turn()));
  co_await first.join();
}
TEST(Members, TheSecondNeedNotWaitUntilTheFirstRuns) { os::run(ask_just_after_the_first); }

Task<> read_a_real_log(Env& env) {
  namespace fs = std::filesystem;
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const fs::path wal = fs::path(cluster.member(0).directory) / "member" / "wal";
  co_await store->commit(change("a", 0, "first"));
  const Position first = read_log(wal).last;
  EXPECT_GT(first.term, 0);
  co_await store->commit(change("b", 0, "second"));
  cluster.kill(0);
  EXPECT_EQ(read_log(wal).last, (Position{first.term, first.index + 1}));

  std::fstream file(wal / "0000000000000000-0000000000000000.wal");
  std::string front(64 * kKiB, '\0');
  file.read(front.data(), std::ssize(front));
  file.seekp(static_cast<std::streamoff>(front.find("second"))) << "torn" << std::flush;
  EXPECT_EQ(read_log(wal).last, first);
}
TEST(Wal, EndsAtItsLastWholeEntry) { os::run(read_a_real_log); }

TEST(Wal, ThatCannotBeReadIsNotTakenForAShortOne) {
  const os::ScratchDirectory wal;
  const std::string segment = wal / "0000000000000000-0000000000000000.wal";
  std::filesystem::create_symlink(wal / "missing", segment);
  EXPECT_EQ(os::error_of_call([&] { read_log(wal.path()); }), Code::kNotFound);
  std::filesystem::create_directory(wal / "missing");  // it opens, and its reads fail
  EXPECT_EQ(os::error_of_call([&] { read_log(wal.path()); }), Code::kIo);
}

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
