// One node's copy of the history, against a map.
#include "node/history/copy.h"

#include <gtest/gtest.h>

#include "protocol/cluster/history.h"
#include "runtime/base/checksum.h"
#include "sim/world/world.h"
#include "unit/probe_count.h"

namespace millpond::history {
namespace {

using Model = std::map<std::string, std::string>;

class CopyTest : public testing::TestWithParam<int> {
 protected:
  CopyTest() : world(GetParam()) {
    open();
    EXPECT_TRUE(fill(sight_at(1)));
    for (int i = 0; i < 40; ++i) unwrap(run(copy->append(next_change())));
  }
  ~CopyTest() override { close(); }

  template <class T>
  Result<T> run(Task<T> task) {
    return world.run(node, attempt(std::move(task)));
  }
  void close() {
    copy.reset();
    pool.reset();
    node.cut_power();
  }
  void open() {
    node.restore_power();
    pool = unwrap(run(poolstore::Store::open(node.env(), "pool", 16 * kMiB)));
    unwrap(run(pool->join_cluster(7)));
    copy.emplace(node.env(), *pool);
  }
  void restart() {
    close();
    open();
  }
  static pb::Sight sight_at(Revision revision, uint32_t leap = 0) {
    pb::Sight sight;
    sight.set_cluster(7);
    sight.set_leap(leap);
    sight.set_revision(revision);
    return sight;
  }
  Result<pb::HistoryState> fill(const pb::Sight& sight, bool is_whole = true) {
    pb::HistoryFill fill;
    *fill.mutable_sight() = sight;
    fill.set_id(node.env().random());
    pb::HistoryPage page;
    page.set_more(!is_whole);
    fill.set_page(page.SerializeAsString());
    return run(copy->fill(fill));
  }
  Revision last() const { return std::ssize(changes) + 1; }
  pb::HistoryAppend next_change() {
    Env& env = node.env();
    pb::Change& change = changes.emplace_back();
    change.set_revision(last());
    pb::Entry& put = *change.add_puts();
    const uint64_t key = env.random() % 60;
    put.set_key(std::to_string(key));
    put.set_value(std::string(env.random() % value_bytes, 'v') + std::to_string(last()));
    if (env.random() % 4 == 0) change.add_erases(std::to_string(key + 1));
    pb::HistoryAppend append;
    *append.mutable_sight() = sight_at(last());
    append.add_changes(change.SerializeAsString());
    return append;
  }
  Task<> keep_appending(Revision& acknowledged) {
    for (;;) acknowledged = (co_await copy->append(next_change())).sight().revision();
  }
  Model model() const {
    Model model;
    for (const pb::Change& change : changes) {
      for (const pb::Entry& put : change.puts()) model[put.key()] = put.value();
      for (const std::string& key : change.erases()) model.erase(key);
    }
    return model;
  }
  pb::HistoryState state() { return unwrap(run(copy->describe())); }
  Model contents() {
    Model found;
    pb::HistoryRead request;
    *request.mutable_sight() = state().sight();
    for (bool more = true; more;) {
      const pb::HistoryPage page = unwrap(run(copy->read(request)));
      for (const pb::Entry& entry : page.entries()) {
        EXPECT_TRUE(found.emplace(entry.key(), entry.value()).second);
        EXPECT_TRUE(entry.value().ends_with(std::to_string(entry.revision())));
      }
      request.set_after(cluster::last_key_of(page));
      more = page.more();
    }
    return found;
  }

  sim::World world;
  sim::Process& node = world.process("node");
  sim::Drive& drive = node.drive("pool");
  std::unique_ptr<poolstore::Store> pool;
  std::optional<Copy> copy;
  std::vector<pb::Change> changes;  // from revision 2
  size_t value_bytes = 600;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CopyTest, testing::Range(1, 4));

TEST_P(CopyTest, KeepsWhatItAcknowledgedThroughPowerCutsAndCheckpoints) {
  const ProbeCount checkpoints("history.checkpoint");
  value_bytes = 30 * kKiB;
  for (int round = 0; round < 60; ++round) {
    Revision acknowledged = last();
    TaskGroup appending(node.env());
    appending.spawn(keep_appending(acknowledged));
    world.run_for(world.random().between(0ms, 60ms));
    appending.cancel();
    restart();
    ASSERT_FALSE(state().damaged());
    ASSERT_GE(state().sight().revision(), acknowledged);
    changes.resize(state().sight().revision() - 1);
    ASSERT_TRUE(contents() == model());
    if (round % 2 == 1) world.run_for(1s);
  }
  EXPECT_GT(checkpoints(), 5);
  EXPECT_LT(pool->extent_blocks() * kBlockBytes, 8 * kMiB);
  EXPECT_EQ(pool->used_bytes(), 0);
}

TEST_P(CopyTest, SaysThatItIsDamagedRatherThanGiveLess) {
  world.run_for(1s);
  const poolstore::Runs extents = pool->extents();
  close();
  const sim::Drive::Image sound = drive.save();
  const std::vector<pb::Change> all = changes;
  int damaged = 0;
  for (const poolstore::Run& extent : extents) {
    for (uint64_t block = extent.first; block < extent.end(); ++block, changes = all) {
      drive.restore(sound);
      drive.flip_bit(block * kBlockBytes + node.env().random() % kBlockBytes);
      open();
      if (state().damaged()) {
        ++damaged;
        restart();
        EXPECT_TRUE(state().damaged());
        EXPECT_FALSE(state().has_sight());
        EXPECT_FALSE(unwrap(fill(sight_at(1))).damaged());
      } else {
        // Damage to the last frame cannot be told from a torn write.
        if (state().sight().revision() == last() - 1) changes.pop_back();
        EXPECT_EQ(state().sight().revision(), last());
        EXPECT_TRUE(contents() == model());
      }
      close();
    }
  }
  EXPECT_GT(damaged, 0);
}

TEST_P(CopyTest, AScrubFindsDamage) {
  world.run_for(1s);
  for (const poolstore::Run& extent : pool->extents()) {
    for (uint64_t at = extent.first; at < extent.end(); ++at) drive.flip_bit(at * kBlockBytes);
  }
  unwrap(run(copy->scrub()));
  EXPECT_TRUE(state().damaged());
}

TEST_P(CopyTest, TakesRepeatsButNoGapAndNoOtherHistory) {
  pb::HistoryAppend append = next_change();
  unwrap(run(copy->append(append)));
  EXPECT_EQ(unwrap(run(copy->append(append))).sight().revision(), last());
  append.set_changes(0, "");
  EXPECT_EQ(run(copy->append(append)).error().code(), Code::kInvalid);
  *append.mutable_sight() = sight_at(last() + 1);
  append.set_previous(checksum(bytes_in("")));
  EXPECT_EQ(run(copy->append(append)).error().code(), Code::kInvalid);
  *append.mutable_sight() = sight_at(last() + 2);
  EXPECT_EQ(run(copy->append(append)).error().code(), Code::kStale);
  EXPECT_EQ(fill(sight_at(last() - 1)).error().code(), Code::kStale);
  EXPECT_TRUE(contents() == model());
}

TEST_P(CopyTest, ShutsOutAnEarlierLeapAndKeepsItsCopyUntilTheNextIsWhole) {
  pb::HistoryQuery query;
  query.set_least_leap(5);
  unwrap(run(copy->describe(query)));
  restart();
  const Model before = model();
  EXPECT_EQ(run(copy->append(next_change())).error().code(), Code::kFenced);
  EXPECT_EQ(fill(sight_at(1000)).error().code(), Code::kFenced);
  EXPECT_TRUE(fill(sight_at(1, 5), /*is_whole=*/false));
  EXPECT_EQ(fill(sight_at(1, 5)).error().code(), Code::kBusy);
  restart();
  EXPECT_TRUE(contents() == before);
  EXPECT_TRUE(fill(sight_at(1, 5)));
  restart();
  EXPECT_TRUE(contents().empty());
}

TEST_P(CopyTest, IsDroppedOnlyForALaterOneAndWhenOutOfUse) {
  EXPECT_TRUE(unwrap(run(copy->drop(sight_at(last() + 1)))).has_sight());
  world.run_for(2min);
  EXPECT_TRUE(unwrap(run(copy->drop(sight_at(last())))).has_sight());
  EXPECT_FALSE(unwrap(run(copy->drop(sight_at(last() + 1)))).has_sight());
  world.run_for(1s);
  restart();
  EXPECT_FALSE(state().has_sight() || state().damaged());
  EXPECT_EQ(pool->extents().size(), 1);
}

TEST_P(CopyTest, GoesOnInAPoolThatIsFullToItsLastBlock) {
  for (int i = 0; i < 300; ++i) unwrap(run(copy->append(next_change())));
  world.run_for(1s);
  const Bytes block = Bytes::zeros(kBlockBytes);
  for (uint32_t number = 1;; ++number) {
    poolstore::NewSegment segment{.name = {1, {1, 1, number}}};
    segment.blocks.push_back({pool::seal_of(segment.name.address(), 0, block), block});
    if (!run(pool->put(std::move(segment)))) break;
  }
  ASSERT_EQ(pool->used_bytes(), pool->capacity_bytes());
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(run(copy->append(next_change()))) << i;
  EXPECT_TRUE(contents() == model());
}

}  // namespace
}  // namespace millpond::history
