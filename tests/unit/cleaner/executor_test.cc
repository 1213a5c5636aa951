// The checks that stand between a plan and the metadata, for when the plan is out of date.
#include "storage/cleaner/executor.h"

#include <gtest/gtest.h>

#include "unit/cleaner/site.h"

namespace millpond::cleaner {
namespace {

class ExecutorTest : public testing::Test, protected Site {
 protected:
  ExecutorTest() {
    create("a");
    write("a", blocks_between(0, 10));
    *move_all.add_victims() = to_message(segments().front());
  }

  Task<> carry_out(pb::Layer layer, std::optional<Result<pb::Cleaned>>& result) {
    result = co_await attempt(executor.carry_out({.record = layer}, move_all));
  }

  LayerWriter writer{tools};
  Remote<LayerWriter> remote;
  Remote<LayerWriter>::Home home{remote, host.env(), writer};
  Executor executor{tools,
                    network,
                    remote,
                    {[](LayerId) { return false; }, [] { return std::vector<std::string>(); }}};
  pb::Cleaning move_all;
};

TEST_F(ExecutorTest, WritesUnderATermOfItsOwn) {
  const pb::Layer before = layer_of("a");
  const pb::Cleaned cleaned = run(executor.carry_out({.record = before}, move_all));
  EXPECT_GT(cleaned.survivors().at(0).term(), before.term());
  expect_contents();
}

TEST_F(ExecutorTest, CommitsNothingOverAMapThatHasChanged) {
  const pb::Layer before = layer_of("a");
  // It is held up in reading its victim.
  for (const Node& node : nodes) node.drive().read_latency = {300ms, 300ms};
  std::optional<Result<pb::Cleaned>> result;
  host.spawn(carry_out(before, result));
  world.run_for(50ms);
  ASSERT_FALSE(result);
  write("a", {20});
  world.run_until([&] { return result.has_value(); });
  EXPECT_FALSE(*result);
  expect_contents();
}

TEST_F(ExecutorTest, MergesNoLayerThatIsStillBeingFilled) {
  snapshot("a", "s");
  pb::Layer frozen = layer_of("s");
  frozen.set_disk(readers.at("a").disk);
  put(meta::layers() / frozen.id(), frozen);
  pb::Cleaning merge;
  merge.set_absorb(frozen.id());
  EXPECT_FALSE(run(attempt(executor.carry_out({.record = layer_of("a")}, merge))));
  EXPECT_TRUE(get(meta::layers() / frozen.id()));
}

TEST_F(ExecutorTest, ReplacesAParentOnlyByACopyThatIsHeld) {
  snapshot("a", "s");
  pb::Layer copy = meta::new_layer(host.env(), DiskId{0}, nullptr);
  const auto replaces = [&](LayerId old_parent, bool is_held) {
    copy.set_is_held(is_held);
    put(meta::layers() / copy.id(), copy);
    pb::Cleaning order;
    order.set_old_parent(old_parent);
    order.set_new_parent(copy.id());
    return run(attempt(executor.carry_out({.record = layer_of("a")}, order))).has_value();
  };
  EXPECT_FALSE(replaces(layer_of("s").id(), false));
  EXPECT_FALSE(replaces(1, true));
  EXPECT_TRUE(replaces(layer_of("s").id(), true));
}

TEST_F(ExecutorTest, DeletesNothingOnceDeletionIsStopped) {
  pb::Cluster cluster = get(meta::cluster_key())->record;
  cluster.set_deletion_stopped(true);
  put(meta::cluster_key(), cluster);
  run(executor.erase(segments()));
  EXPECT_EQ(stored_blocks(), 10U);
}

}  // namespace
}  // namespace millpond::cleaner
