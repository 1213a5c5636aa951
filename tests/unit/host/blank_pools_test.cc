// A node that starts with a blank pool and its log, while the metadata is not the newest.
#include "node/log/format.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class BlankPool : public Site {
 protected:
  // The managers' memos go too, or they would notice.
  void stop_all_and_put_back(sim::MemoryStore::Copy copy) {
    for (sim::Member* member : cluster.members()) {
      member->process.cut_power();
      member->memo.clear();
    }
    cluster.store().put_back(std::move(copy));
  }
  void restart_all_with(sim::MemoryStore::Copy copy, const std::function<void()>& meanwhile) {
    stop_all_and_put_back(std::move(copy));
    meanwhile();
    for (sim::Member* member : cluster.members()) cluster.start(*member);
    world.run_for(10s);
  }
  pb::NodeStatus status_of(const sim::Member& node) {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    const auto found = std::ranges::find(status.nodes(), node.name(), &pb::NodeStatus::name);
    return found == status.nodes().end() ? pb::NodeStatus() : *found;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, BlankPool, kSeeds);

TEST_P(BlankPool, ItsNodeKeepsItsLogThoughOldMetadataDoesNotListIt) {
  sim::MemoryStore::Copy old = cluster.store().save();
  cluster.add(sim::Role::kNode);
  sim::Member& late = *cluster.members(sim::Role::kNode).back();
  world.run_for(10s);
  ASSERT_TRUE(status_of(late).up());
  sim::MemoryStore::Copy newest = cluster.store().save();

  restart_all_with(std::move(old), [&] { late.pool().wipe(); });
  restart_all_with(std::move(newest), [] {});
  EXPECT_TRUE(status_of(late).up());
}

TEST_P(BlankPool, ANodeWhoseLogWasJustReplacedDoesNotPassForNew) {
  sim::MemoryStore::Copy old = cluster.store().save();
  sim::Member& late = cluster.add(sim::Role::kNode);
  world.run_for(10s);
  const auto is_blank = [](sim::Drive& drive) {
    return drive.peek(0, kBlockBytes) == Bytes::zeros(kBlockBytes);
  };
  restart(late, [&] { late.log().wipe(); });
  pb::MemberRequest replacement;
  replacement.set_name(late.name());
  command(admin::kReplaceLog, replacement);
  ASSERT_TRUE(eventually([&] { return !is_blank(late.log()); }));
  world.run_for(100ms);

  // The other nodes would notice that the metadata has gone back.
  stop_all_and_put_back(std::move(old));
  late.pool().wipe();
  cluster.start(late);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(10s);
  std::ignore = try_command(admin::kTrustMetadata, {});
  world.run_for(30s);
  EXPECT_TRUE(is_blank(late.pool()));
}

TEST_P(BlankPool, ANewNodeThatLosesItsPoolBeforeItHasRegisteredJoinsUnaided) {
  sim::Member& late = cluster.add(sim::Role::kNode);
  wires.isolate(late.process);
  world.run_for(5s);
  restart(late, [&] { late.pool().wipe(); });
  wires.rejoin(late.process);
  world.run_for(10s);
  EXPECT_EQ(command(admin::kStatus, {}).nodes_size(), 4);
  EXPECT_TRUE(status_of(late).up());
}

// Its log is then like that of a registered node that has had no write.
TEST_P(BlankPool, ANewNodeThatLosesItsPoolAsItRegistersJoinsUnaided) {
  sim::Member& late = cluster.add(sim::Role::kNode);
  const auto is_cleared = [&](uint64_t batch) {
    const auto header = load<logstore::Header>(
        late.log().peek(logstore::Layout::kFirstChunkAt + batch * kBlockBytes, kBlockBytes));
    return header.generation != 0 && header.damaged == 0;
  };
  for (int i = 0; i < 100'000 && !is_cleared(0) && !is_cleared(1); ++i) world.run_for(20us);
  wires.isolate(late.process);
  world.run_for(1s);
  restart(late, [&] { late.pool().wipe(); });
  wires.rejoin(late.process);
  world.run_for(30s);
  EXPECT_TRUE(status_of(late).up());
}

// The newest metadata would not say that the pool is blank, and take it for an old copy.
TEST_P(BlankPool, IsNotFormattedUntilTheMetadataIsRecovered) {
  sim::MemoryStore::Copy old = cluster.store().save();
  create("later");
  const auto front = [&] { return std::string(first->pool().peek(0, kBlockBytes).text()); };
  restart_all_with(std::move(old), [] {});
  restart(*first, [&] { first->pool().wipe(); });
  world.run_for(10s);
  EXPECT_TRUE(front() == std::string(kBlockBytes, 0));
  recover();
  EXPECT_TRUE(eventually([&] { return status_of(*first).up(); }));
}

}  // namespace
}  // namespace millpond::host
