#include "manager/etcd/comparison.h"

#include <absl/strings/str_replace.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "manager/etcd/database.h"
#include "manager/etcd/first_check.h"
#include "protocol/meta/value.h"
#include "runtime/base/probe.h"
#include "unit/etcd/cluster.h"

namespace millpond::etcd {
namespace {

std::string database_of(const MemberOptions& member) {
  return member.directory + "/member/snap/db";
}

std::string image_of(const MemberOptions& member) {
  std::ostringstream image;
  image << std::ifstream(database_of(member), std::ios::binary).rdbuf();
  return image.str();
}

// In place, so that a running member sees it too.
void rot(const MemberOptions& member, const std::string& sound) {
  const std::string image = image_of(member);
  std::fstream file(database_of(member), std::ios::in | std::ios::out | std::ios::binary);
  for (size_t at = image.find(sound); at != std::string::npos; at = image.find(sound, at + 1)) {
    file.seekp(static_cast<std::streamoff>(at)).put('?');
  }
}

std::unique_ptr<meta::Store> open_first_member(Env& env, const TestCluster& cluster) {
  Options options = cluster.options();
  options.endpoints.resize(1);
  return open_store(env, options);
}

Task<> rot_under_a_running_member(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto unchecked = open_first_member(env, cluster);
  co_await unchecked->commit(change("a", 0, "sound value"));
  while (value_in(co_await read_patiently(env, *unchecked, "a")) != "?ound value") {
    rot(cluster.member(0), "sound value");
    // etcd reads its latest changes from memory.
    co_await unchecked->commit(change(std::to_string(env.random()), 0, std::string(kKiB, 'x')));
    co_await env.sleep(50ms);
  }

  const auto store = open_store(env, cluster.options());
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "sound value");
  const Time deadline = env.now() + 60s;
  while ((co_await store->members()).front().up && env.now() < deadline) co_await env.sleep(50ms);
  EXPECT_LT(env.now(), deadline);
  EXPECT_GT(probe_counts()["etcd.member_outvoted"], 0);
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "a")), "sound value");
}
TEST(Copies, DamageInOneIsNeverReadAndHasItRemoved) { os::run(rot_under_a_running_member); }

// Until it has every commit so far, and takes none of them from its log when it starts.
Task<> fill_database(Env& env, meta::Store& store, MemberOptions member) {
  for (int i = 0; i < 2; ++i) {
    const std::string mark = fmt::format("mark {}", env.random());
    co_await store.commit(change(mark, 0, mark));
    while (!image_of(member).contains(mark)) co_await env.sleep(20ms);
  }
}

Task<> damage_a_key_in_every_member(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto running = open_store(env, cluster.options());
  pb::CommitRequest request = change("sound key", 0, meta::encode_value(1, pb::Entry()));
  meta::add_checksum(*request.mutable_puts(0));
  co_await running->commit(request);
  for (size_t i = 0; i < 3; ++i) co_await fill_database(env, *running, cluster.member(i));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  for (size_t i = 0; i < 3; ++i) {
    rot(cluster.member(i), "sound key");
    cluster.spawn(i);
  }
  for (size_t i = 0; i < 3; ++i) co_await cluster.await(i);

  const auto started = open_store(env, cluster.options());
  for (meta::Store* store : {running.get(), started.get()}) {
    Result<pb::ReadReply> reply;
    do {
      reply = co_await attempt(store->read(lookup("sound key")));
    } while (!reply && !std::string(reply.error().what()).contains("is damaged"));
    EXPECT_FALSE(reply);
  }
}
TEST(Copies, AKeyThatIsDamagedInAllIsNeverCalledAbsent) { os::run(damage_a_key_in_every_member); }

Task<> freeze_a_member_after_its_first_answer(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const Options options = cluster.options();
  std::vector<FirstCheck::Voice> followers;
  for (size_t i = 0; i < 3; ++i) {
    Gateway gateway(env, {options.endpoints[i]}, options.credentials);
    const auto status =
        nlohmann::json::parse(co_await gateway.call("maintenance/status", "{}", 60s));
    const std::string id = status["header"]["member_id"];
    if (status.value("leader", "") != id) followers.push_back({i, std::stoull(id)});
  }
  cluster.signal(followers.front().place, SIGSTOP);
  Comparison comparison(env, options);
  co_await FirstCheck(env, options, comparison).require_any(followers);
}
TEST(Copies, TheFirstCheckPassesOverOneThatFallsSilent) {
  os::run(freeze_a_member_after_its_first_answer);
}

Task<> damage_the_changes_of_a_lone_member(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const Revision first = (co_await store->commit(change("kept", 0, ""))).revision();
  const Revision last = (co_await store->commit(change("kept", first, ""))).revision();
  co_await store->commit(change("gone", 0, ""));
  pb::CommitRequest request;
  request.add_erases("gone");
  for (int i = 0; i < 100; ++i) {
    *request.add_puts() = change(std::to_string(i), 0, std::string(100UL * i, 'x')).puts(0);
  }
  co_await store->commit(request);
  co_await fill_database(env, *store, cluster.member(0));
  cluster.kill(0);

  const std::string image = image_of(cluster.member(0));
  const auto found_with = [&](const std::string& sound, const std::string& damaged) {
    EXPECT_TRUE(image.contains(sound));
    return check_last_changes(absl::StrReplaceAll(image, {{sound, damaged}}), "millpond/")
        .damaged.value_or("nothing");
  };
  const auto kept_at = [&](Revision revision) {
    return fmt::format("kept\x10{:c}\x18{:c}", first, revision);
  };
  EXPECT_EQ(check_last_changes(image, "millpond/").damaged, std::nullopt);
  EXPECT_EQ(found_with(kept_at(first), kept_at(1)), "nothing");
  EXPECT_EQ(found_with(kept_at(last), kept_at(1)), "millpond/kept");
  EXPECT_EQ(found_with("t\n\rmillpond/gone", "u\n\rmillpond/gone"), "millpond/gone");
  EXPECT_EQ(found_with("t\n\rmillpond/gone", "t\n\rmillpond/gond"), "millpond/gond");

  EXPECT_TRUE(is_whole_database(database_of(cluster.member(0))));
  rot(cluster.member(0), "\n\rmillpond/kept");
  EXPECT_FALSE(is_whole_database(database_of(cluster.member(0))));
}
TEST(Copies, ALoneOnesRevisionsAndErasuresAreChecked) {
  os::run(damage_the_changes_of_a_lone_member);
}

// Member 0 has lost the key, so it comes to the other outcome.
Task<> commit_through_a_damaged_member(Env& env, bool is_applied) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_first_member(env, cluster);
  const Revision made = (co_await store->commit(change("sound key", 0, ""))).revision();
  co_await fill_database(env, *store, cluster.member(0));
  for (size_t i = 0; i < 3; ++i) cluster.kill(i);
  rot(cluster.member(0), "sound key");
  for (size_t i = 0; i < 3; ++i) cluster.spawn(i);
  co_await cluster.await(0);

  const auto late = open_store(env, cluster.options());
  const auto reply =
      co_await attempt(late->commit(change("sound key", is_applied ? made : 0, "new")));
  EXPECT_TRUE(reply ? reply->applied() == is_applied : reply.error().code() == Code::kUnavailable);
}
TEST(Copies, ADamagedOneDoesNotDenyACommit) {
  os::run([](Env& env) { return commit_through_a_damaged_member(env, true); });
}
TEST(Copies, ADamagedOneDoesNotGrantACommit) {
  os::run([](Env& env) { return commit_through_a_damaged_member(env, false); });
}

struct Changes {
  Revision first;
  Revision last;
};

// Replaces the revision that is stored with a key's last change, while revisions fit in a byte.
void rot_revision(const MemberOptions& member, const std::string& key, Changes changes,
                  Revision wrong) {
  const std::string sound = fmt::format("{}\x10{:c}\x18{:c}", key, changes.first, changes.last);
  const std::string image = image_of(member);
  std::fstream file(database_of(member), std::ios::in | std::ios::out | std::ios::binary);
  for (size_t at = image.find(sound); at != std::string::npos; at = image.find(sound, at + 1)) {
    file.seekp(static_cast<std::streamoff>(at + sound.size() - 1)).put(static_cast<char>(wrong));
  }
}

// Until the first member gives `wrong` for it. etcd reads its latest changes from memory.
Task<> rot_revision_in_use(Env& env, const TestCluster& cluster, std::string key, Changes changes,
                           Revision wrong) {
  const Options options = cluster.options();
  Gateway gateway(env, {options.endpoints[0]}, options.credentials, Gateway::Dialect::kGrpc);
  const auto reads = std::make_shared<ReadBatch>();
  pb::ReadRequest read = lookup(key);
  reads->try_add(read);
  for (;; co_await env.sleep(50ms)) {
    const auto answer = co_await send<ReadBatch>(env, gateway, options.prefix, reads, 60s);
    if (answer.replies[0].results(0).entries(0).revision() == wrong) break;
    rot_revision(cluster.member(0), key, changes, wrong);
    const auto filler = std::make_shared<CommitBatch>();
    pb::CommitRequest commit = change(std::to_string(env.random()), 0, "");
    filler->try_add(commit);
    co_await send<CommitBatch>(env, gateway, options.prefix, filler, 60s);
  }
}

// The others apply the commit. The copies have been compared in this term, before the damage.
Task<> commit_on_a_damaged_revision(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto unchecked = open_first_member(env, cluster);
  const Revision made = (co_await unchecked->commit(change("key", 0, "old"))).revision();
  co_await read_patiently(env, *unchecked, "key");
  const auto agreed = probe_counts()["etcd.copies_agree"];
  const auto store = open_store(env, cluster.options());
  co_await read_patiently(env, *store, "key");
  while (probe_counts()["etcd.copies_agree"] == agreed) co_await env.sleep(20ms);
  co_await rot_revision_in_use(env, cluster, "key", {made, made}, 1);

  const auto reply = co_await attempt(store->commit(change("key", made, "new")));
  EXPECT_TRUE(reply ? reply->applied() : reply.error().code() == Code::kUnavailable);
  EXPECT_EQ(value_in(co_await read_patiently(env, *store, "key")), "new");
}
TEST(Copies, ADamagedRevisionDoesNotDenyACommit) { os::run(commit_on_a_damaged_revision); }

enum class Use : uint8_t { kRead, kListChanges, kCommit };

// It has been checked, and then its key's last change takes the revision of the one before.
Task<> use_a_lone_members_damaged_revision(Env& env, Use use, bool is_compacted) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  const Options options = cluster.options();
  const auto store = open_store(env, options);
  co_await read_patiently(env, *store, "key");
  const Revision first = (co_await store->commit(change("key", 0, "old"))).revision();
  const Revision last = (co_await store->commit(change("key", first, "new"))).revision();
  if (is_compacted) {
    Gateway gateway(env, options.endpoints, options.credentials);
    co_await gateway.call("kv/compaction",
                          fmt::format(R"({{"revision":"{}","physical":true}})", last), 60s);
  }
  co_await rot_revision_in_use(env, cluster, "key", {first, last}, first);

  pb::ReadRequest read = lookup("key");
  if (use == Use::kListChanges) read.mutable_ranges(0)->set_changed_after(first);
  if (use == Use::kCommit) {
    EXPECT_FALSE(co_await attempt(store->commit(change("key", first, "late"))));
  } else {
    EXPECT_FALSE(co_await attempt(store->read(read)));
  }
}
void expect_refusal(Use use, bool is_compacted = false) {
  os::run([=](Env& env) { return use_a_lone_members_damaged_revision(env, use, is_compacted); });
}
TEST(LoneRevision, ThatIsDamagedInUseIsNotRead) { expect_refusal(Use::kRead); }
TEST(LoneRevision, ThatIsDamagedInUseHidesNoChange) { expect_refusal(Use::kListChanges); }
TEST(LoneRevision, ThatIsDamagedInUseAdmitsNoLateCommit) { expect_refusal(Use::kCommit); }
TEST(LoneRevision, IsCheckedInAnEtcdThatHasCompactedIt) { expect_refusal(Use::kRead, true); }

Task<> churn(Env& env, Options options) {
  const auto store = open_store(env, options);
  Gateway gateway(env, options.endpoints, options.credentials);
  for (int round = 0; true; ++round) {
    pb::CommitRequest request;
    request.set_urgent(true);
    request.add_puts()->set_key(fmt::format("key/{}", round % 7));
    request.add_erases(fmt::format("key/{}", (round + 3) % 7));
    const auto reply = co_await attempt(store->commit(request));
    if (!reply || round % 16 != 0) continue;
    co_await attempt(gateway.call("kv/compaction",
                                  fmt::format(R"({{"revision":"{}"}})", reply->revision()), 1s));
  }
}

Task<> check_a_sound_lone_member(Env& env) {
  TestCluster cluster(env, 1);
  co_await cluster.start_all();
  TaskGroup trouble(env);
  trouble.spawn(churn(env, cluster.options()));
  Comparison comparison(env, cluster.options());
  for (int i = 0; i < 100; ++i) EXPECT_EQ((co_await comparison.run()).dispute, "");
}
TEST(Copies, ASoundLoneOnePassesThoughItIsCompacted) { os::run(check_a_sound_lone_member); }

Task<> keep_pausing(Env& env, TestCluster& cluster) {
  while (true) {
    const size_t member = env.random() % 3;
    cluster.signal(member, SIGSTOP);
    co_await env.sleep(40ms);
    cluster.signal(member, SIGCONT);
    co_await env.sleep(20ms);
  }
}

Task<> compare_sound_members(Env& env) {
  TestCluster cluster(env, 3);
  co_await cluster.start_all();
  const auto store = open_store(env, cluster.options());
  const auto outvoted = probe_counts()["etcd.member_outvoted"];
  // More than a page.
  std::vector<Task<Result<pb::CommitReply>>> commits;
  for (int i = 0; i < 45; ++i) {
    pb::CommitRequest request;
    for (int j = 0; j < 100; ++j) request.add_puts()->set_key(fmt::format("{}/{}", i, j));
    commits.push_back(attempt(store->commit(request)));
  }
  co_await gather(env, std::move(commits));

  TaskGroup trouble(env);
  trouble.spawn(churn(env, cluster.options()));
  trouble.spawn(keep_pausing(env, cluster));
  Comparison comparison(env, cluster.options());
  for (int i = 0; i < 5; ++i) {
    const Result<Comparison::Finding> finding = co_await attempt(comparison.run());
    EXPECT_EQ(finding ? finding->dispute : "", "");
    for (int j = 0; j < 5; ++j) {
      const auto read = co_await attempt(store->read(lookup(fmt::format("key/{}", j))));
      EXPECT_TRUE(read || !std::string(read.error().what()).contains("differs"));
    }
  }
  trouble.cancel();
  for (size_t i = 0; i < 3; ++i) cluster.signal(i, SIGCONT);
  co_await read_patiently(env, *store, "a");
  EXPECT_EQ(probe_counts()["etcd.member_outvoted"], outvoted);
}
TEST(Copies, SoundOnesAgreeThoughTheyLagAndAreCompacted) { os::run(compare_sound_members); }

}  // namespace
}  // namespace millpond::etcd
