// A drive of another cluster or node, which an operator has put into a node by mistake.
#include "node/pool/format.h"
#include "runtime/base/checksum.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class ForeignDrives : public Site {
 protected:
  // Makes the pool's superblocks those of `version` and of another cluster.
  static void give_away(sim::Drive& pool, uint32_t version) {
    sim::Drive::Image image = pool.save();
    for (const uint64_t home : poolstore::kSuperblockHomes) {
      auto superblock = load<poolstore::Superblock>(image.blocks.at(home));
      superblock.version = version;
      ++superblock.cluster;
      superblock.checksum = 0;
      superblock.checksum =
          checksum(bytes_of(superblock).first(offsetof(poolstore::Superblock, salt)));
      Bytes block = Bytes::copy(image.blocks.at(home));
      std::ranges::copy(bytes_of(superblock), block.mutable_data());
      image.blocks[home] = block;
    }
    pool.restore(std::move(image));
  }
  // And no longer, since the simulated operator then erases the drive.
  void await_refusal() {
    const ProbeCount refusals("sim.node_gave_up");
    ASSERT_TRUE(eventually([&] { return refusals() > 0; }));
    world.run_for(100ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ForeignDrives, kSeeds);

TEST_P(ForeignDrives, OneOfAnOlderFormatIsNotWritten) {
  first->damaged = true;  // so it may stop
  wires.cut_one_way(manager(), first->process);
  restart(*first, [&] { give_away(first->pool(), 2); });
  const auto writes = [&] { return first->pool().counts().writes + first->log().counts().writes; };
  const uint64_t before = writes();
  world.run_for(2s);
  wires.heal_all();
  await_refusal();
  EXPECT_EQ(writes(), before);
}

TEST_P(ForeignDrives, APoolOfAnotherNodeIsNotWrittenByAStartWithoutAView) {
  first->damaged = true;  // so it may stop
  second->process.kill();
  create("later");
  wires.cut_one_way(manager(), first->process);
  restart(*first, [&] {
    first->pool().restore(second->pool().save());
    first->log().restore(second->log().save());
  });
  const uint64_t before = first->pool().counts().writes;
  world.run_for(2s);
  wires.heal_all();
  await_refusal();
  EXPECT_EQ(first->pool().counts().writes, before);
}

}  // namespace
}  // namespace millpond::host
