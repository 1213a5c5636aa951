#include "protocol/meta/client.h"

#include <gtest/gtest.h>

#include "runtime/base/probe.h"
#include "sim/world/memory_store.h"
#include "unit/probe_count.h"

namespace millpond::meta {
namespace {

// Lets a test decide the fate of the next commit that is not a ticket's.
class ScriptedStore : public Store {
 public:
  explicit ScriptedStore(sim::MemoryStore& store) : store_(store) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    if (before_read) before_read();
    pb::ReadReply reply = co_await store_.read(request);
    for (const pb::RangeResult& result : reply.results()) entries_read += result.entries_size();
    co_return reply;
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    ++commits;
    if (refuses && refuses(request)) throw Error(Code::kNotGiven, "refused");
    if (!instead_of_answering || request.compares().empty()) {
      pb::CommitReply reply = co_await store_.commit(request);
      if (withholds && withholds(request)) co_await never_.wait();
      co_return reply;
    }
    std::exchange(instead_of_answering, {})(request);
    throw Error(Code::kUnavailable, "no answer");
  }

  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override {
    return store_.changed_keys(std::move(query));
  }

  std::function<void(const pb::CommitRequest&)> instead_of_answering;
  std::function<void()> before_read;
  std::function<bool(const pb::CommitRequest&)> refuses;
  std::function<bool(const pb::CommitRequest&)> withholds;  // its answer
  int entries_read = 0;
  int commits = 0;

 private:
  sim::MemoryStore& store_;
  Condition never_;
};

pb::Disk sized(uint64_t size) {
  pb::Disk disk;
  disk.set_size(size);
  return disk;
}

class MetaTest : public testing::Test {
 protected:
  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task));
  }
  std::optional<Revision> commit(Transaction& transaction) { return run(transaction.commit()); }

  // What some other process does, at once.
  Revision rival_puts(const Key<pb::Disk>& key, uint64_t size = 0) {
    pb::CommitRequest request;
    pb::Entry& put = *request.add_puts();
    put.set_key(key.text);
    put.set_value(encode_value(1, sized(size)));
    return memory.commit_now(request).revision();
  }
  void rival_erases(const Key<pb::Disk>& key) {
    pb::CommitRequest request;
    request.add_erases(key.text);
    memory.commit_now(request);
  }

  Transaction change(const Key<pb::Disk>& key, Revision from, Urgency urgency = Urgency::kNormal) {
    Transaction transaction(client, urgency);
    transaction.expect(key, from);
    transaction.put(key, sized(42));
    return transaction;
  }

  sim::World world;
  sim::Process& process = world.process("p");
  sim::MemoryStore memory{world};
  ScriptedStore store{memory};
  Client client{process.env(), store};
  const Key<pb::Disk> a = disks() / 1;
  const Key<pb::Disk> b = disks() / 2;
};

TEST_F(MetaTest, ACommitWhoseAnswerWasLostIsFoundByOneRead) {
  Transaction transaction = change(disks() / 1, rival_puts(disks() / 1));
  store.instead_of_answering = [&](const pb::CommitRequest& sent) { memory.commit_now(sent); };
  const std::optional<Revision> revision = commit(transaction);
  EXPECT_EQ(revision, memory.revision());
  EXPECT_EQ(store.commits, 2);
  EXPECT_EQ(store.entries_read, 1);
}

TEST_F(MetaTest, ACommitAtLeisureThatIsHurriedAtAnyMomentIsAppliedOnceAndAtOnce) {
  for (Duration after = 0ms; after < kLeisure + 10ms; after += 500us) {
    world.run_for(2 * kLeisure - world.now() % kLeisure);
    const Revision before = rival_puts(a);
    Transaction transaction = change(a, before, Urgency::kAtLeisure);
    const Duration hurried = world.now() + after;
    world.after(after, [&] { transaction.hurry(); });
    EXPECT_EQ(commit(transaction), before + 1);
    EXPECT_GE(world.now(), std::min(hurried, hurried - after + kLeisure));
    EXPECT_LE(world.now(), hurried + 4 * memory.latency.most);
    world.run_for(kLeisure);
    ASSERT_EQ(memory.revision(), before + 1);
  }
}

TEST_F(MetaTest, AHurriedCopyThatFailsDoesNotHideThatTheOneAtLeisureWasApplied) {
  const Revision before = rival_puts(a);
  Transaction transaction = change(a, before, Urgency::kAtLeisure);
  store.withholds = &pb::CommitRequest::can_wait;
  world.after(2 * kLeisure, [&] { transaction.hurry(); });
  EXPECT_EQ(commit(transaction), before + 1);
  EXPECT_EQ(store.commits, 2);
}

TEST_F(MetaTest, TheRefusalOfASecondCopyDoesNotHideThatTheFirstWasApplied) {
  Transaction transaction = change(a, rival_puts(a));
  store.instead_of_answering = [&](const pb::CommitRequest& sent) {
    memory.commit_now(sent);
    store.refuses = [](const pb::CommitRequest&) { return true; };
  };
  const std::optional<Revision> revision = commit(transaction);
  EXPECT_EQ(revision, memory.revision());
}

TEST_F(MetaTest, ACommitCountsAsRefusedOnlyOnceNoCopyCanBeApplied) {
  for (const bool may_spoil : {true, false}) {
    Transaction transaction = change(a, rival_puts(a));
    pb::CommitRequest late;
    store.refuses = {};
    store.instead_of_answering = [&](const pb::CommitRequest& sent) {
      late = sent;
      store.refuses = [&](const pb::CommitRequest& next) {
        return !next.puts().empty() && (!may_spoil || commit_of(next.puts(0)) != 0);
      };
    };
    const auto outcome = run(attempt(transaction.commit()));
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().code(), may_spoil ? Code::kNotGiven : Code::kUnavailable);
    EXPECT_EQ(memory.commit_now(late).applied(), !may_spoil);
  }
}

TEST_F(MetaTest, ListingsAndBatchesOfAnySizeAreAtOneRevision) {
  std::vector<Key<pb::Disk>> keys;
  for (uint64_t i = 0; i < 4500; ++i) rival_puts(keys.emplace_back(disks() / i), i);
  keys.push_back(disks() / 9999);
  Reader reader(client);
  ASSERT_TRUE(run(reader.get(a)));
  rival_erases(keys[4400]);
  rival_puts(keys.back());

  const auto listed = run(reader.list(disks()));
  const auto got = run(reader.get_all(keys));
  ASSERT_EQ(listed.size(), 4500U);
  for (uint64_t i = 0; i < listed.size(); ++i) {
    EXPECT_EQ(listed[i].record.size(), i);
    EXPECT_EQ(got[i]->record.size(), i);
  }
  EXPECT_FALSE(got.back());
}

TEST_F(MetaTest, APatientClientGivesUp) {
  memory.available = false;
  Reader reader({process.env(), store, 3s});
  EXPECT_EQ(run(attempt(reader.get(a))).error().code(), Code::kUnavailable);
  EXPECT_LT(world.now(), 10s);
}

TEST_F(MetaTest, ALaterFormatIsRefused) {
  pb::Entry entry;
  entry.set_value(encode_value(1, sized(1)));
  entry.mutable_value()->front() = 2;
  pb::Disk disk;
  EXPECT_THROW(decode_value(entry, disk), Error);
}

TEST_F(MetaTest, ALostReplyIsFoundUnderLaterChanges) {
  Transaction transaction = change(a, rival_puts(a));
  Revision applied = 0;
  store.instead_of_answering = [&](const pb::CommitRequest& request) {
    for (int i = 0; i < 30; ++i) rival_puts(b);
    applied = memory.commit_now(request).revision();
    for (int i = 0; i < 30; ++i) i % 7 == 1 ? rival_erases(a) : void(rival_puts(a));
  };
  const std::optional<Revision> revision = commit(transaction);
  EXPECT_EQ(revision, applied);
}

// Whoever is told that a commit failed deletes the segments that it named.
TEST_F(MetaTest, ALostReplyIsFoundThoughReadsAreStale) {
  Transaction transaction = change(a, rival_puts(a));
  Revision applied = 0;
  store.instead_of_answering = [&](const pb::CommitRequest& request) {
    memory.stale_at = memory.revision();
    applied = memory.commit_now(request).revision();
    world.after(1s, [&] { memory.stale_at.reset(); });
  };
  const std::optional<Revision> revision = commit(transaction);
  EXPECT_EQ(revision, applied);
}

TEST_F(MetaTest, ALostReplyIsFoundThoughAStaleReadFollowsAFreshOne) {
  Transaction transaction = change(a, rival_puts(a));
  const Revision before = memory.revision();
  Revision applied = 0;
  store.instead_of_answering = [&](const pb::CommitRequest& request) {
    applied = memory.commit_now(request).revision();
  };
  store.before_read = [&] {
    memory.stale_at = memory.stale_at ? std::nullopt : std::optional(before);
  };
  const std::optional<Revision> revision = commit(transaction);
  EXPECT_EQ(revision, applied);
}

TEST_F(MetaTest, ARivalsIdenticalChangeIsNotMistakenForOurs) {
  Transaction transaction = change(a, rival_puts(a));
  store.instead_of_answering = [&](const pb::CommitRequest&) { rival_puts(a, 42); };
  EXPECT_FALSE(commit(transaction));
}

TEST_F(MetaTest, HistoryThatIsGoneLeavesItUndecided) {
  Transaction transaction = change(a, rival_puts(a));
  store.instead_of_answering = [&](const pb::CommitRequest& request) {
    memory.commit_now(request);
    memory.compact(rival_puts(a));
  };
  EXPECT_EQ(run(attempt(transaction.commit())).error().code(), Code::kUndecided);
}

TEST_F(MetaTest, OnlyTheHistorySinceTheCommitIsNeeded) {
  Transaction transaction = change(a, rival_puts(a));
  for (int i = 0; i < 100; ++i) memory.compact(rival_puts(b));
  store.instead_of_answering = [&](const pb::CommitRequest& request) {
    memory.commit_now(request);
    rival_puts(a);
  };
  EXPECT_TRUE(commit(transaction));
}

TEST_F(MetaTest, ALateCopyCannotBringBackWhatWasCreatedAndRemoved) {
  Transaction transaction = change(a, 0);
  pb::CommitRequest late;
  store.instead_of_answering = [&](const pb::CommitRequest& request) { late = request; };
  ASSERT_TRUE(commit(transaction));
  rival_erases(a);
  EXPECT_FALSE(memory.commit_now(late).applied());
  Reader reader(client);
  EXPECT_TRUE(run(reader.list(tickets())).empty());
}

TEST_F(MetaTest, ACommitThatFailedOnATakenNameStaysFailedWhenTheNameIsFreed) {
  Transaction transaction = change(a, rival_puts(a, 7));
  transaction.expect(b, 0);
  rival_puts(b);
  pb::CommitRequest late;
  store.instead_of_answering = [&](const pb::CommitRequest& request) { late = request; };
  ASSERT_FALSE(commit(transaction));
  rival_erases(b);
  EXPECT_FALSE(memory.commit_now(late).applied());
  Reader reader(client);
  EXPECT_EQ(run(reader.get(a))->record.size(), 7U);
}

TEST_F(MetaTest, AnEraseThatAnyoneCouldHaveMadeIsUndecided) {
  Transaction transaction(client);
  transaction.expect(a, rival_puts(a));
  transaction.erase(a);
  store.instead_of_answering = [&](const pb::CommitRequest&) { rival_erases(a); };
  EXPECT_EQ(run(attempt(transaction.commit())).error().code(), Code::kUndecided);
}

// Adds one to a counter `times` times, by what commit() says.
Task<> count_up(Client client, int times) {
  while (times > 0) {
    Reader reader(client);
    const auto counter = (co_await reader.get(disks() / 1)).value_or(Versioned<pb::Disk>{});
    Transaction transaction(client);
    transaction.expect(disks() / 1, counter.revision);
    transaction.put(disks() / 1, sized(counter.record.size() + 1));
    if (co_await transaction.commit()) --times;
  }
}

TEST(Meta, RacingCountersAreExactUnderLostAndLateCommits) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    sim::World world(seed);
    sim::Process& process = world.process("p");
    sim::MemoryStore store(world);
    store.timeout = 5ms;
    store.lateness = 50ms;
    store.lost_request_rate = store.lost_reply_rate = store.late_commit_rate = 0.15;
    const Client client{process.env(), store};
    std::vector<Task<>> racers;
    racers.reserve(4);
    for (int i = 0; i < 4; ++i) racers.push_back(count_up(client, 25));
    world.run(process, run_all(process.env(), std::move(racers)));
    world.run_for(1s);
    Reader reader(client);
    ASSERT_EQ(world.run(process, reader.get(disks() / 1))->record.size(), 100U) << "seed " << seed;
  }
  EXPECT_GT(probe_counts()["meta.history_searched"], 0U);
  EXPECT_GT(probe_counts()["meta.lost_reply_was_applied"], 0U);
}

}  // namespace
}  // namespace millpond::meta
