// What a manager answers from memory is what the store would have answered.
#include "manager/store/follower.h"

#include <gmock/gmock.h>

#include "protocol/meta/lineage.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

pb::CommitRequest putting(const std::string& key, uint64_t stamp) {
  pb::CommitRequest request;
  request.add_puts()->set_key(key);
  request.mutable_puts(0)->set_value(meta::encode_value(stamp, pb::Ticket()));
  return request;
}

pb::ReadRequest everything_at(Revision revision) {
  pb::ReadRequest request;
  *request.add_ranges() = meta::prefix_range("");
  request.set_revision(revision);
  return request;
}

class FollowerTest : public testing::Test {
 protected:
  FollowerTest() {
    put("a");
    follower.start(store.revision());
    world.run_for(1s);
  }

  void put(const std::string& key) { store.commit_now(putting(key, env.random())); }

  void erase(const std::string& key) {
    pb::CommitRequest request;
    request.add_erases(key);
    store.commit_now(request);
  }

  // At the latest revision. False if it has no answer.
  bool answers() {
    const pb::ReadRequest request = everything_at(store.revision());
    const std::optional<pb::ReadReply> reply = world.run(process, follower.read(request));
    if (reply) {
      EXPECT_EQ(reply->DebugString(), store.read_now(request).DebugString());
    }
    return reply.has_value();
  }

  void expect_to_recover() {
    answers();
    world.run_for(5s);
    EXPECT_TRUE(answers());
  }

  sim::World world{1};
  sim::MemoryStore store{world};
  sim::Process& process = world.process("manager");
  Env& env = process.env();
  Follower follower{env, store};
};

TEST_F(FollowerTest, AnswersWithoutReadingTheStore) {
  put("b");
  EXPECT_TRUE(answers());
  const uint64_t reads = store.reads;
  for (const char* key : {"a", "b", "c"}) {
    put(key);
    EXPECT_TRUE(answers());
  }
  EXPECT_EQ(store.reads, reads);
}

TEST_F(FollowerTest, LoadsRecordsThatFillSeveralPages) {
  for (int i = 0; i < 9000; ++i) put(std::to_string(i));
  follower.start(store.revision());
  world.run_for(5s);
  EXPECT_TRUE(answers());
}

TEST_F(FollowerTest, SkipsNoRevisionThatTheWatchLeavesOut) {
  store.lost_change_rate = 0.5;
  for (int i = 0; i < 40; ++i) put(std::to_string(i));
  expect_to_recover();
}

TEST_F(FollowerTest, GraftsNothingOntoAHistoryThatTheStoreHasLeft) {
  const sim::MemoryStore::Copy old = store.save();
  put("lost");
  EXPECT_TRUE(answers());
  store.put_back(old);
  put("b");
  put("c");
  expect_to_recover();
}

TEST_F(FollowerTest, NoticesALostHistoryThatLeftNoPutBehind) {
  for (const bool is_put_first : {false, true}) {
    for (int i = 0; i < 20; ++i) put(std::to_string(i));
    const sim::MemoryStore::Copy old = store.save();
    if (is_put_first) put("brief");
    erase(is_put_first ? "brief" : "a");
    EXPECT_TRUE(answers());
    store.put_back(old);
    for (const char* key : {"b", "c", "d"}) put(key);
    expect_to_recover();
  }
}

TEST_F(FollowerTest, NoticesTheLossOfTheErasureAtWhichItReadEverything) {
  put("b");
  const sim::MemoryStore::Copy old = store.save();
  erase("a");
  follower.start(store.revision());
  world.run_for(1s);
  ASSERT_TRUE(answers());
  store.put_back(old);
  put("c");
  put("d");
  expect_to_recover();
}

TEST_F(FollowerTest, NoticesAnotherErasureBeforeTheSameLastOne) {
  for (int i = 0; i < 20; ++i) put(std::to_string(i));
  const sim::MemoryStore::Copy old = store.save();
  for (const char* key : {"0", "2"}) erase(key);
  ASSERT_TRUE(answers());
  store.put_back(old);
  for (const char* key : {"1", "2"}) erase(key);
  put("b");
  expect_to_recover();
}

TEST_F(FollowerTest, ReadsEverythingOnlyOnceMoreThoughEachPutIsSoonErased) {
  erase("a");
  follower.start(store.revision());
  world.run_for(1s);
  const ProbeCount began_again("follower.began_again");
  for (int i = 0; i < 5; ++i) {
    put("brief");
    erase("brief");
    expect_to_recover();
  }
  EXPECT_EQ(began_again(), 1);
}

TEST_F(FollowerTest, KeepsItsRecordsThroughARestartOfTheStore) {
  const ProbeCount began_again("follower.began_again");
  store.put_back(store.save());
  put("b");
  erase("a");
  EXPECT_TRUE(answers());
  store.put_back(store.save());
  put("c");
  EXPECT_TRUE(answers());
  EXPECT_EQ(began_again(), 0);
}

TEST_F(FollowerTest, BeginsAgainAfterACompaction) {
  put("b");
  put("c");
  store.compact(store.revision());
  expect_to_recover();
}

TEST_F(FollowerTest, TakesNoChangeThatFailsItsChecksum) {
  pb::CommitRequest request = putting("b", 1);
  meta::add_checksum(*request.mutable_puts(0));
  request.mutable_puts(0)->set_key("c");
  store.commit_now(request);
  EXPECT_FALSE(answers());
}

TEST_F(FollowerTest, AStuckWatchDelaysOnlyTheFirstWhoAsk) {
  put("b");
  store.available = false;
  EXPECT_FALSE(answers());
  const Duration before = world.now();
  EXPECT_FALSE(answers());
  EXPECT_LT(world.now() - before, 1ms);
}

TEST_F(FollowerTest, AnUrgentReadWaitsForAWatchThatIsOnlyBusy) {
  store.latency = {20ms, 20ms};
  put("b");
  EXPECT_TRUE(answers());
  put("c");
  pb::ReadRequest request = everything_at(store.revision());
  request.set_urgent(true);
  EXPECT_TRUE(world.run(process, follower.read(request)));
}

TEST_F(FollowerTest, ItsVersionsAreTheStoresAtEveryRevisionThatTheyKeep) {
  store.wipe();
  Versions versions(store.revision(), {.former_bytes = 4000, .changed_keys = 100});
  const auto any_key = [&] { return fmt::format("{}/{}", env.random() % 2, env.random() % 10); };
  std::array<int, 2> kept{};
  for (int round = 0; round < 2000; ++round) {
    pb::CommitRequest request = putting(any_key(), round);
    const std::string erased = any_key();
    if (erased != request.puts(0).key()) request.add_erases(erased);
    store.commit_now(request);
    versions.apply(world.run(process, store.changes(versions.revision())).changes(0));

    const Revision at = std::max(1L, store.revision() - static_cast<Revision>(env.random() % 100));
    pb::ReadRequest read = everything_at(at);
    read.mutable_ranges(0)->set_limit(env.random() % 12);
    read.add_ranges()->set_begin(any_key());
    (*read.add_ranges() = meta::prefix_range("1/")).set_changed_after(std::max(at - 5, 1L));
    const std::optional<pb::ReadReply> reply = versions.read(read);
    ++kept.at(reply ? 1 : 0);
    if (reply) {
      ASSERT_EQ(reply->DebugString(), store.read_now(read).DebugString());
    }
    if (std::optional<pb::Changes> changes = versions.changes(at)) {
      const pb::Changes theirs = world.run(process, store.changes(at));
      changes->set_session(theirs.session());
      ASSERT_EQ(changes->DebugString(), theirs.DebugString());
    }
    pb::ChangeQuery query;
    query.set_after(at);
    query.set_through(std::min(at + 7, store.revision()));
    query.set_prefix("0/");
    if (const auto keys = versions.changed_keys(query)) {
      ASSERT_THAT(std::set(keys->begin(), keys->end()),
                  testing::ElementsAreArray(*world.run(process, store.changed_keys(query))));
    }
  }
  EXPECT_THAT(kept, testing::Each(testing::Gt(100)));
}

class Followers : public Site {
 protected:
  Followers() { start(3, 3, 1); }

  size_t listed() {
    meta::Reader reader(hosts["h0"].uplink->meta());
    return world.run(process("h0"), reader.list_entries("key/")).size();
  }
};

TEST_F(Followers, AReadReflectsEveryEarlierCommit) {
  world.run_for(5s);
  const ProbeCount from_memory("manager.read_from_memory");
  for (size_t i = 1; i <= 50; ++i) {
    store.commit_now(putting(fmt::format("key/{}", i), i));
    ASSERT_EQ(listed(), i);
  }
  EXPECT_GE(from_memory(), 50);
}

TEST_F(Followers, NoCompactionFailsAReadOfTheLatestRevision) {
  world.run_for(5s);
  for (size_t i = 1; i <= 20; ++i) {
    for (Duration wait = 0ms; wait < 50ms; wait += 1ms) {
      world.after(wait, [&] {
        store.commit_now(putting("other", 1));
        store.commit_now(putting("other", 2));
        store.compact(store.revision());
      });
    }
    EXPECT_EQ(listed(), 0);
    world.run_for(2s);
  }
}

TEST_F(Followers, GiveNothingOnceTheStoreHasGoneBack) {
  const sim::MemoryStore::Copy old = store.save();
  for (uint64_t i = 0; i < 10; ++i) store.commit_now(putting("key/a", i));
  world.run_for(5s);
  const Revision lost = store.revision();
  store.put_back(old);
  world.run_for(5s);
  while (store.revision() <= lost) store.commit_now(putting("key/b", 1));
  world.run_for(5s);
  meta::Store& managers = hosts["h0"].uplink->meta().store;
  EXPECT_FALSE(world.run(process("h0"), attempt(managers.read(everything_at(lost)))));
}

TEST_F(Followers, APollOfTheLineageSharesALaterInspection) {
  world.run_for(5s);
  const auto poll = [&] {
    meta::Reader reader(hosts["h0"].uplink->meta(), meta::Urgency::kAtLeisure);
    world.run(process("h0"), reader.get(meta::lineage_key()));
    return reader.revision();
  };
  for (uint64_t i = 1; i <= 10; ++i) {
    const Revision committed = store.commit_now(putting("key/a", i)).revision();
    EXPECT_GE(poll(), committed);
  }
}

TEST_F(Followers, LeaveEtcdAloneWhileNothingChanges) {
  desktops(3);
  world.run_for(2min);
  const uint64_t reads = store.reads;
  world.run_for(1min);
  EXPECT_LT(store.reads - reads, 4 * 60) << "three managers inspect it once a second";
}

// Of a site whose image has that many snapshots more.
class StartAmongSnapshots : public Site, public testing::WithParamInterface<int> {
 protected:
  StartAmongSnapshots() {
    start(1, 3, 1);
    desktops(3);
    process("m0").kill();
    const pb::Layer base = records(meta::layers()).front();
    for (int i = 0; i < GetParam(); ++i) {
      pb::Layer layer = base;
      layer.set_id(world.random().between(1, UINT64_MAX - 1));
      pb::Snapshot snapshot;
      snapshot.set_disk(world.random().between(1, UINT64_MAX - 1));
      snapshot.set_name("night");
      snapshot.set_layer(layer.id());
      pb::CommitRequest request;
      add(request, (meta::layers() / layer.id()).text, layer);
      add(request, (meta::snapshots(snapshot.disk()) / snapshot.name()).text, snapshot);
      store.commit_now(request);
    }
    store.keys_passed = 0;
  }

  static void add(pb::CommitRequest& request, std::string key,
                  const google::protobuf::MessageLite& record) {
    pb::Entry& put = *request.add_puts();
    put.set_key(std::move(key));
    put.set_value(meta::encode_value(1, record));
    meta::add_checksum(put);
  }
};
INSTANTIATE_TEST_SUITE_P(Sizes, StartAmongSnapshots, testing::Values(6000, 60'000));

TEST_P(StartAmongSnapshots, CostsEtcdAFewTimesTheRecordsThoughItIsSlow) {
  store.latency = {150ms, 150ms};
  start_manager("m0");
  world.run_for(1min);
  EXPECT_GE(store.keys_passed, 2 * GetParam());
  EXPECT_LE(store.keys_passed, 12 * 2 * GetParam());
}

}  // namespace
}  // namespace millpond::manager
