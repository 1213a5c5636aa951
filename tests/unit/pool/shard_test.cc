#include "protocol/pool/shard_of.h"
#include "unit/pool/rig.h"
#include "unit/probe_count.h"

namespace millpond::pool {
namespace {

class ShardTest : public testing::Test, protected Rig {
 protected:
  ShardTest() {
    repair_delay = 1h;
    start_cluster(3);
    segment = write(100);
    holder = holders(segment)[0];
  }

  Bytes ask_at(const std::string& address, uint32_t slot) {
    Rope request{
        encode_transfer({.node = holder->id, .address = segment.address + slot, .count = 1})};
    return world.run(host, network.peer(address).call(kRead, std::move(request), 1s));
  }
  Bytes ask_shard(uint32_t slot) {
    const auto shard = static_cast<int>(shard_of(segment.address, 2));
    return ask_at(node_view(*holder)->node().shard_addresses(shard), slot);
  }
  bool is_block(const Bytes& answer, uint32_t slot) const {
    return answer.size() > kBlockBytes &&
           answer.slice(sizeof(Seal)) == content_of(segment.seed, slot);
  }

  Written segment;
  Node* holder = nullptr;
};

class OfferTest : public testing::Test, protected Rig {
 protected:
  OfferTest() {
    caches_writes = true;
    start_cluster(2);
  }

  uint64_t bytes_read_for(const Written& segment) {
    const auto total = [this] {
      return nodes[0].drive().counts().bytes_read + nodes[1].drive().counts().bytes_read;
    };
    const uint64_t before = total();
    const Rope data = world.run(host, client.read(segment.address + 3, 1, 3, Purpose::kPage));
    EXPECT_TRUE(flatten(data) == content_of(segment.seed, 3));
    return total() - before;
  }
};

TEST_F(OfferTest, WhatIsStoredFillsIdleMemoryAndDisplacesNothing) {
  const Written first = write(50);
  Written last;
  for (int i = 0; i < 40; ++i) last = write(50);
  EXPECT_EQ(bytes_read_for(first), 0);
  EXPECT_GT(bytes_read_for(last), 0);
}

TEST_F(ShardTest, ABlockCostsItsOwnBytesOnceWhicheverPortIsAsked) {
  ASSERT_TRUE(is_block(ask_shard(0), 0));
  const uint64_t before = holder->drive().counts().bytes_read;
  EXPECT_TRUE(is_block(ask_shard(7), 7));
  EXPECT_TRUE(is_block(ask_at(node_view(*holder)->node().pool_address(), 7), 7));
  EXPECT_TRUE(is_block(ask_shard(7), 7));
  EXPECT_EQ(holder->drive().counts().bytes_read - before, kBlockBytes);
}

TEST_F(ShardTest, WhatHasBeenErasedAndWrittenOverIsMissingAndNotDamaged) {
  ASSERT_TRUE(is_block(ask_shard(0), 0));
  corrupt(*holder, segment, 5);
  world.run(host, client.erase({{segment.address.segment, segment.address.group}}));
  EXPECT_EQ(ask_shard(5).text(), holder->boot);
}

TEST_F(ShardTest, HasDamageMendedAndThenFindsTheNewCopy) {
  corrupt(*holder, segment, 5);
  EXPECT_TRUE(ask_shard(5) == Bytes::zeros(sizeof(Seal) + kBlockBytes));
  world.run_for(3s);
  const ProbeCount outdated("shard.location_outdated");
  EXPECT_TRUE(is_block(ask_shard(5), 5));
  EXPECT_EQ(outdated(), 1);
}

TEST_F(ShardTest, OneDrivesLackOfASegmentIsNotAnothers) {
  const std::vector<Node*> both = holders(segment);
  const Node& other = *std::ranges::find_if(
      nodes, [&](Node& node) { return std::ranges::count(both, &node) == 0; });
  Env& env = holder->process.env();
  shard::Shard shard(env, kMiB, 8, "");
  for (const Node* node : {&other, static_cast<const Node*>(holder)}) {
    shard.attach({node->id, node->boot, "pool", "", node->options.reads});
  }
  std::vector<Task<SealedRuns>> reads;
  reads.push_back(shard.read(other.id, {segment.address, 1}));
  reads.push_back(shard.read(holder->id, {segment.address, 1}));
  const std::vector<SealedRuns> runs = world.run(holder->process, gather(env, std::move(reads)));
  EXPECT_TRUE(runs[0].empty());
  ASSERT_EQ(runs[1].size(), 1);
  EXPECT_TRUE(runs[1][0].data == content_of(segment.seed, 0));
}

TEST_F(ShardTest, AnswersStepsWhicheverShardCachesThem) {
  const Written whole = write(kMaxSegmentBlocks);
  const Node& node = *holders(whole)[0];
  std::vector<Step> steps;
  for (uint32_t slot = 0; slot < whole.count; slot += 128)
    steps.push_back({whole.address + slot, 2});
  pb::ReadStepsRequest request;
  request.set_node(node.id);
  request.set_steps(encode_steps(steps));
  std::vector<uint64_t> reads;
  const pb::Node record = node_view(node)->node();
  for (const std::string& address : record.shard_addresses()) {
    const Bytes answer = world.run(host, network.peer(address).call(kReadSteps, request, 1s));
    const SealedRun run = decode_run(answer, 2 * steps.size());
    for (uint32_t i = 0; i < steps.size(); ++i) {
      EXPECT_TRUE(is_intact(steps[i].address, part_of(run, 2 * i, 2)));
    }
    reads.push_back(node.drive().counts().reads);
  }
  EXPECT_EQ(reads[0], reads[1]);
}

TEST_F(ShardTest, NoReadWaitsForAShardBehindAFirewall) {
  Peers peers(network, directory);
  for (const Node& node : nodes) {
    world.run(host, peers.ping(node.id, 1s));
    world.wires().block_new(host, node.process);
  }
  const ProbeCount warned("pool.shard_out_of_reach");
  for (uint32_t slot = 0; slot < segment.count; ++slot, world.run_for(500ms)) {
    const Duration start = world.now();
    world.run(host, read_and_compare(segment, slot, 1, Purpose::kPage));
    EXPECT_LT(world.now() - start, 3ms);
  }
  EXPECT_EQ(warned(), 1);
}

TEST_F(ShardTest, ANodeThatIsDownIsNotTakenForOneBehindAFirewall) {
  Peers peers(network, directory);
  holder->process.kill();
  const ProbeCount warned("pool.shard_out_of_reach");
  for (int i = 0; i < 100; ++i, world.run_for(500ms)) {
    peers.shard(holder->id, segment.address, Lane::kSmall);
  }
  EXPECT_EQ(warned(), 0);
}

TEST(Locations, KeepWhatIsUsedWithinTheirMemory) {
  constexpr uint32_t kSegments = 1000;
  shard::Locations locations(kMiB);
  const auto key = [](uint32_t number) {
    return shard::Locations::Key{1, {1, {.counter = number}}};
  };
  for (uint32_t i = 0; i < kSegments; ++i) {
    locations.learn(key(i), std::make_shared<poolstore::Location>(
                                poolstore::Location{.serial = i, .blocks = kMaxSegmentBlocks}));
    ASSERT_NE(locations.find(key(0)), nullptr);
  }
  uint64_t kept = 0;
  for (uint32_t i = 0; i < kSegments; ++i) kept += locations.find(key(i)) ? 1 : 0;
  EXPECT_THAT(kept * kMaxSegmentBlocks * sizeof(Seal),
              testing::AllOf(testing::Gt(kMiB / 2), testing::Le(kMiB)));
}

}  // namespace
}  // namespace millpond::pool
