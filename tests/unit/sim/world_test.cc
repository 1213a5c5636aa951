#include "sim/world/world.h"

#include <gmock/gmock.h>

#include <set>

#include "sim/world/memory_store.h"

namespace millpond::sim {
namespace {

using Durability = File::Durability;

Bytes block_of(char fill) {
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::memset(block.mutable_data(), fill, kBlockBytes);
  return block;
}

Task<> count_ticks(Env& env, int& ticks) {
  for (;; ++ticks) co_await env.sleep(10ms);
}

// Two processes and a connection between them.
struct Pair {
  explicit Pair(uint64_t seed = 1) : world(seed) {}

  World world;
  Process& a = world.process("a");
  Process& b = world.process("b");
  std::unique_ptr<Listener> listener = b.env().listen("0.0.0.0:0");
  std::unique_ptr<Stream> near = world.run(a, a.env().connect(listener->address()));
  std::unique_ptr<Stream> far = world.run(b, listener->accept());
};

TEST(World, ASeedDecidesTheRun) {
  const auto trace = [](uint64_t seed) {
    Pair pair(seed);
    pair.near->write(Bytes::zeros(kMiB));
    pair.world.run(pair.b, pair.far->read(kMiB));
    return pair.world.trace();
  };
  EXPECT_EQ(trace(1), trace(1));
  EXPECT_NE(trace(1), trace(2));
}

TEST(World, APauseStopsEveryThreadAndAKillEndsThem) {
  World world;
  Process& process = world.process("a");
  int ticks = 0;
  process.spawn(
      process.env().run_on_new_thread("ticker", [&](Env& env) { return count_ticks(env, ticks); }));
  world.run_for(105ms);
  process.pause();
  world.run_for(1s);
  EXPECT_EQ(ticks, 10);
  process.resume();
  world.run_for(1ms);
  process.kill();
  world.run_for(1s);
  EXPECT_EQ(ticks, 11);
}

TEST(World, TimersFollowADriftingClock) {
  World world;
  Process& process = world.process("a");
  process.set_drift(0.25);
  int ticks = 0;
  process.spawn(count_ticks(process.env(), ticks));
  world.run_for(1001ms);
  EXPECT_EQ(ticks, 125);
}

TEST(World, ARunFailsOnItsTimeLimit) {
  Pair pair;
  EXPECT_THROW(pair.world.run(pair.b, pair.far->read(1), 1s), Failure);
}

TEST(Wires, AReaderThatStallsHoldsItsPeerBack) {
  Pair pair;
  pair.near->write(Bytes::zeros(kMiB));
  pair.world.run_for(1s);
  EXPECT_EQ(pair.near->backlog(), kMiB - pair.world.wires().window);
}

TEST(Wires, ACutDelaysOneDirection) {
  Pair pair;
  pair.world.wires().cut_one_way(pair.a, pair.b);
  pair.near->write(Bytes::copy("x"));
  pair.far->write(Bytes::copy("y"));
  EXPECT_EQ(pair.world.run(pair.a, pair.near->read(1)).text(), "y");
  EXPECT_THROW(pair.world.run(pair.b, pair.far->read(1), 5s), Failure);
  pair.world.wires().heal_one_way(pair.a, pair.b);
  EXPECT_EQ(pair.world.run(pair.b, pair.far->read(1)).text(), "x");
}

TEST(Wires, AKillIsHeardAndALossOfPowerIsNot) {
  Pair killed;
  killed.b.kill();
  EXPECT_THROW(killed.world.run(killed.a, killed.near->read(1), 1s), Error);

  Pair dark;
  dark.b.cut_power();
  dark.near->write(Bytes::copy("x"));
  EXPECT_THROW(dark.world.run(dark.a, dark.near->read(1), 1min), Failure);
  dark.b.restore_power();
  EXPECT_THROW(dark.world.run(dark.a, dark.near->read(1), 1s), Error);
}

TEST(Drive, ALossOfPowerTearsOnlyWhatWasNotDurable) {
  std::set<std::string> fates;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Process& process = world.process("a");
    const auto file = world.run(process, process.env().open("f", kMiB));
    world.run(process, file->write(0, block_of('s'), Durability::kAtNextSync));
    world.run(process, file->sync());
    world.run(process, file->write(2 * kBlockBytes, block_of('u'), Durability::kAtNextSync));
    world.run(process, file->write(kBlockBytes, block_of('d'), Durability::kOnReturn));
    const Drive& drive = process.drive("f");
    process.kill();
    ASSERT_EQ(drive.peek(2 * kBlockBytes, kBlockBytes), block_of('u'));
    process.cut_power();
    ASSERT_EQ(drive.peek(0, 2 * kBlockBytes), flatten({block_of('s'), block_of('d')}));
    const Bytes left = drive.peek(2 * kBlockBytes, kBlockBytes);
    fates.insert(left == block_of('u') ? "kept" : left == block_of(0) ? "lost" : "torn");
  }
  EXPECT_THAT(fates, testing::ElementsAre("kept", "lost", "torn"));
}

TEST(Drive, AFullFileSystemTakesOnlyOverwrites) {
  World world;
  Process& process = world.process("a");
  const auto file = world.run(process, process.env().open("f", kMiB));
  const auto write = [&](uint64_t offset) {
    return world.run(process, attempt(file->write(offset, block_of(0), Durability::kOnReturn)));
  };
  ASSERT_TRUE(write(0));
  process.drive("f").full = true;
  EXPECT_TRUE(write(0));
  EXPECT_EQ(write(kBlockBytes).error().code(), Code::kNoSpace);
  EXPECT_EQ(world.run(process, attempt(process.env().open("f", kMiB))).error().code(), Code::kBusy);
}

pb::CommitRequest put(const std::string& value, Revision expected) {
  pb::CommitRequest request;
  request.add_compares()->set_key("k");
  request.mutable_compares(0)->set_revision(expected);
  request.add_puts()->set_key("k");
  request.mutable_puts(0)->set_value(value);
  return request;
}

std::string value_at(const MemoryStore& store, Revision revision) {
  pb::ReadRequest request;
  request.add_ranges()->set_begin("k");
  request.set_revision(revision);
  const pb::RangeResult result = store.read_now(request).results(0);
  return result.entries().empty() ? "absent" : result.entries(0).value();
}

TEST(MemoryStore, ComparesAndKeepsHistoryUntilCompacted) {
  World world;
  MemoryStore store(world);
  const Revision first = store.commit_now(put("one", 0)).revision();
  EXPECT_FALSE(store.commit_now(put("stale", 0)).applied());
  const Revision second = store.commit_now(put("two", first)).revision();
  EXPECT_EQ(value_at(store, first - 1), "absent");
  EXPECT_EQ(value_at(store, first), "one");
  store.compact(second);
  EXPECT_THROW(value_at(store, first), Error);
  EXPECT_EQ(value_at(store, second), "two");

  pb::CommitRequest twice = put("three", second);
  twice.add_erases("k");
  EXPECT_THROW(store.commit_now(twice), Error);
}

TEST(MemoryStore, ACommitThatTimedOutMayBeAppliedLater) {
  World world;
  MemoryStore store(world);
  store.late_commit_rate = 1;
  EXPECT_THROW(world.run(world.process("a"), store.commit(put("late", 0))), Error);
  EXPECT_EQ(value_at(store, 0), "absent");
  world.run_for(store.lateness);
  EXPECT_EQ(value_at(store, 0), "late");
}

}  // namespace
}  // namespace millpond::sim
