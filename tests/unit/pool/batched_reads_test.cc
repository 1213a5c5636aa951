// A guest's read of many short extents.
#include "storage/pool/gathering.h"
#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

struct BlocksAhead final : Gathering {
  BlocksAhead() : Gathering(Need::kSoon) {}
  void on_gathered() override {}
};

class BatchedReads : public testing::Test, protected Rig {
 protected:
  static constexpr uint32_t kBlocks = 40;

  BatchedReads() {
    start_cluster(3);
    for (int i = 0; i < 16; ++i) write(kBlocks);
    client.connect_ahead();
    world.run_for(1s);
  }

  // Every fourth block of every segment, from `first`: 160 extents.
  Task<> read_every_fourth(uint32_t first) {
    std::vector<Step> steps;
    std::vector<Bytes> expected;
    for (uint32_t slot = first; slot < kBlocks; slot += 4) {
      for (const Written& written : committed) {
        steps.push_back({written.address + slot, 1});
        expected.push_back(content_of(written.seed, slot));
      }
    }
    const std::vector<SealedRuns> found = co_await client.read_all(steps);
    for (size_t i = 0; i < steps.size(); ++i) EXPECT_TRUE(found[i].at(0).data == expected[i]) << i;
  }
  void fetch_ahead(BlocksAhead& blocks) {
    for (const Written& written : committed) client.gather_into(written.address, 1, blocks);
    client.fetch(blocks, Favour::kYes);
  }
  Result<> scan(uint32_t first) { return world.run(host, attempt(read_every_fourth(first))); }
};

TEST_F(BatchedReads, ManyExtentsTakeFewRequestsAndAreCached) {
  EXPECT_TRUE(scan(0));
  const uint64_t requests = client.counts().requests;
  EXPECT_LE(requests, 3);
  EXPECT_TRUE(scan(0));
  EXPECT_EQ(client.counts().requests, requests);
}

TEST_F(BatchedReads, TwoAtOnceLoadEachBlockOnce) {
  std::vector<Task<>> both;
  both.push_back(read_every_fourth(0));
  both.push_back(read_every_fourth(0));
  world.run(host, run_all(host.env(), std::move(both)));
  EXPECT_EQ(client.counts().from_nodes, 160);
}

TEST_F(BatchedReads, AGuestTakesWhatIsBeingFetchedAhead) {
  BlocksAhead blocks;
  fetch_ahead(blocks);
  EXPECT_TRUE(scan(0));
  EXPECT_TRUE(blocks.is_whole());
  EXPECT_EQ(client.counts().ahead, 16);
  EXPECT_EQ(client.counts().from_nodes, 160 - 16);
}

TEST_F(BatchedReads, NothingIsFetchedAheadFromANodeThatKeepsGuestsWaiting) {
  Node& slow = nodes[0];
  nodes[1].process.kill();  // so that it has some blocks' only copy
  world.run_for(2s);
  client.peers().health(nodes[2].id).read_latency = 1ms;
  Health& health = client.peers().health(slow.id);
  health.read_latency = 200ms;
  health.queues_until.fill(host.env().now() + 1s);
  const auto is_elsewhere = [&](const Written& written) {
    return std::ranges::count(holders(written), &nodes[2]) > 0;
  };
  BlocksAhead blocks;
  fetch_ahead(blocks);
  world.run_for(100ms);
  EXPECT_FALSE(blocks.is_whole());
  EXPECT_GT(client.counts().ahead, 0);
  EXPECT_LE(client.counts().ahead, std::ranges::count_if(committed, is_elsewhere));
  EXPECT_TRUE(scan(0));
}

TEST_F(BatchedReads, AFrozenNodesShareGoesToTheOtherCopiesInBatchesToo) {
  for (uint32_t i = 0; i < 3; ++i) {
    nodes[i].process.pause();
    const Duration start = world.now();
    const uint64_t before = client.counts().requests;
    EXPECT_TRUE(scan(i));
    EXPECT_LT(world.now() - start, 30ms);
    EXPECT_LE(client.counts().requests - before, 7);
    nodes[i].process.resume();
    world.run_for(1s);
  }
}

TEST_F(BatchedReads, TheirWaitsShowWhichNodesHaveAQueue) {
  for (Node& node : nodes) node.drive().read_latency = {60ms, 60ms};
  EXPECT_TRUE(scan(0));
  for (const Node& node : nodes) {
    EXPECT_GT(std::ranges::max(client.peers().health(node.id).queues_until), host.env().now());
  }
}

TEST_F(BatchedReads, DamagedCopiesArePassedOverAndMended) {
  for (size_t i = 0; i < 4; ++i) {
    corrupt(*holders(committed[i])[0], committed[i], 4);
    corrupt(*holders(committed[i])[1], committed[i], 8);
  }
  EXPECT_TRUE(scan(0));
  world.run_for(5s);
  expect_all_copies();
}

TEST_F(BatchedReads, TheyFailAsOtherReadsDo) {
  for (const Node* node : holders(committed[3])) corrupt(*node, committed[3], 4);
  EXPECT_EQ(scan(0).error().code(), Code::kDamaged);
  const Address gone = committed[5].address;
  world.run(host, client.erase({{gone.segment, gone.group}}));
  for (Node& node : nodes) restart(node);  // shards forget where it lay
  wait_until_whole();
  EXPECT_EQ(scan(1).error().code(), Code::kStale);
}

}  // namespace
}  // namespace millpond::pool
