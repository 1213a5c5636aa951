// Packed blocks on their way through a cluster in which nobody has a key.
#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

TEST(PackedRun, TravelsWithAnySizesAndIsNeverTakenForABootId) {
  for (uint64_t size = 1; size <= kMostStoredBytes; ++size) {
    // Together the second pair is as long as plain blocks are, with or without their sizes.
    for (const uint64_t other : {uint64_t{0}, 2 * kBlockBytes - size, 2 * kBlockBytes - 4 - size}) {
      SealedBlocks blocks{{{}, Bytes::zeros(size)}};
      if (is_stored_size(other)) blocks.push_back({{}, Bytes::zeros(other)});
      Rope message;
      append_run(message, join_blocks(blocks));
      ASSERT_FALSE(is_boot_id(flatten(message)));
      const SealedRun run = decode_run(flatten(message), blocks.size());
      for (uint32_t i = 0; i < run.count(); ++i) {
        ASSERT_EQ(run.size(i), blocks[i].data.size());
        ASSERT_NE(part_of(run, i, 1).is_plain(), is_packed(blocks[i].data));
      }
    }
  }
}

class PackedPool : public testing::Test, protected Rig {
 protected:
  PackedPool() {
    contents = packed_content_of;
    start_cluster(3);
  }

  static void expect_stored(const Written& written, uint32_t first, const SealedRun& run) {
    ASSERT_GT(run.count(), 0);
    for (uint32_t i = 0; i < run.count(); ++i) {
      ASSERT_EQ(run.slice(i), packed_content_of(written.seed, first + i));
    }
  }
  void expect_read(const Written& written, uint32_t first, uint32_t count, Purpose purpose) {
    expect_stored(written, first,
                  world.run(host, reader.read(written.address + first, count, purpose)));
  }

  Peers peers{network, directory};
  GroupRecords groups{directory, {host.env(), store}};
  CopyReader reader{peers, groups};
};

TEST_F(PackedPool, EveryKindOfReadGivesThemAsTheyWereStored) {
  const Written written = write(1024);
  for (const Purpose purpose : {Purpose::kGuest, Purpose::kGuest, Purpose::kUpkeep}) {
    for (uint32_t slot = 0; slot < 1000; slot += 37)
      expect_read(written, slot, 1 + slot % 20, purpose);
    expect_read(written, 0, 1024, purpose);
  }
  const auto runs = world.run(
      host,
      client.fetch({{written.address + 15, 1}, {written.address + 700, 32}}, Purpose::kDestage));
  expect_stored(written, 15, runs[0]);
  expect_stored(written, 700, runs[1]);
  EXPECT_TRUE(runs[0].is_plain());
}

TEST_F(PackedPool, TwoDamagedCopiesMendEachOther) {
  const Written written = write(100);
  corrupt(*holders(written)[0], written, 3);
  corrupt(*holders(written)[1], written, 70);
  expect_read(written, 0, 100, Purpose::kGuest);
  check();
  expect_all_copies();
}

TEST_F(PackedPool, RepairRebuildsALostNodeInNoMoreRoom) {
  for (int i = 0; i < 20; ++i) write(1 + 10 * i);
  world.run_for(1s);
  const uint64_t used = used_bytes(nodes[0]) + used_bytes(nodes[1]) + used_bytes(nodes[2]);
  nodes[0].process.kill();
  world.run_for(repair_delay);
  wait_until_whole();
  expect_all_copies();
  EXPECT_EQ(used_bytes(nodes[1]) + used_bytes(nodes[2]), used);
}

}  // namespace
}  // namespace millpond::pool
