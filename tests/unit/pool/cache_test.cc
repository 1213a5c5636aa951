#include <gmock/gmock.h>

#include "sim/world/world.h"
#include "storage/pool/read_through.h"
#include "unit/pool/contents.h"

namespace millpond::pool {
namespace {

Address at(uint32_t counter, uint32_t slot = 0) { return {{1, 1, counter}, 1, slot}; }

TEST(BlockCache, KeepsToItsSize) {
  BlockCache cache(kMiB);
  for (uint32_t i = 0; i < 10'000; ++i) {
    cache.insert(at(i), {});
    cache.find(at(i / 2));
    ASSERT_LE(cache.blocks() * kBlockBytes, kMiB);
  }
  EXPECT_GT(cache.blocks() * kBlockBytes, kMiB * 9 / 10);
}

TEST(BlockCache, AScanLeavesWhatIsInUse) {
  BlockCache cache(4 * kMiB);
  for (uint32_t i = 0; i < 700; ++i) {
    cache.insert(at(i), {});
    cache.find(at(i));
  }
  for (uint32_t i = 1000; i < 100'000; ++i) cache.insert(at(i), {});
  for (uint32_t i = 0; i < 700; ++i) ASSERT_NE(cache.find(at(i)), nullptr) << i;
}

TEST(BlockCache, TakesOnANewWorkingSet) {
  BlockCache cache(4 * kMiB);
  size_t misses = 0;
  for (uint32_t pass = 0; pass < 20; ++pass) {
    misses = 0;
    const uint32_t first = pass < 10 ? 0 : 1000;
    for (uint32_t i = first; i < first + 700; ++i) {
      if (cache.find(at(i)) != nullptr) continue;
      ++misses;
      cache.insert(at(i), {});
    }
  }
  EXPECT_EQ(misses, 0);
}

class ReadThroughTest : public testing::Test {
 protected:
  Task<SealedBlocks> load(Address address, uint32_t count) {
    loads.emplace_back(address.slot, count);
    co_await process.env().sleep(1ms);
    ++finished_loads;
    if (failing) throw Error(Code::kStale, "gone");
    SealedBlocks blocks(count);
    for (uint32_t i = 0; i < count; ++i) blocks[i].data = content_of(0, address.slot + i);
    co_return blocks;
  }

  Task<> read(uint32_t slot, uint32_t count) {
    const SealedBlocks blocks = co_await cache.read(at(0, slot), count);
    for (uint32_t i = 0; i < count; ++i) EXPECT_TRUE(blocks[i].data == content_of(0, slot + i));
    ++finished_reads;
  }

  sim::World world;
  sim::Process& process = world.process("host");
  ReadThrough cache{process.env(), kMiB,
                    [this](Address address, uint32_t count) { return load(address, count); }};
  std::vector<std::pair<uint32_t, uint32_t>> loads;
  int finished_loads = 0;
  int finished_reads = 0;
  bool failing = false;
};

TEST_F(ReadThroughTest, OverlappingMissesLoadEachBlockOnce) {
  TaskGroup readers(process.env());
  readers.spawn(read(4, 4));
  readers.spawn(read(5, 1));
  readers.spawn(read(2, 10));
  world.run(process, readers.join());
  world.run(process, read(0, 12));
  using testing::Pair;
  EXPECT_THAT(loads, testing::ElementsAre(Pair(4, 4), Pair(2, 2), Pair(8, 4), Pair(0, 2)));
}

TEST_F(ReadThroughTest, ALoadOutlivesItsFirstCaller) {
  TaskGroup first(process.env());
  TaskGroup second(process.env());
  first.spawn(read(0, 2));
  second.spawn(read(1, 1));
  world.run_for(500us);
  first.cancel();
  world.run(process, second.join());
  EXPECT_EQ(loads.size(), 1);
  EXPECT_EQ(finished_reads, 1);
}

TEST_F(ReadThroughTest, ALoadEndsWithItsLastCaller) {
  TaskGroup reader(process.env());
  reader.spawn(read(0, 2));
  world.run_for(500us);
  reader.cancel();
  world.run_for(1s);
  EXPECT_EQ(finished_loads, 0);
  world.run(process, read(0, 2));
}

TEST_F(ReadThroughTest, ALongReadIsCachedOnceItIsRepeatedOrShared) {
  for (int i = 0; i < 3; ++i) world.run(process, read(0, 64));
  EXPECT_EQ(loads.size(), 2);
  TaskGroup readers(process.env());
  readers.spawn(read(64, 64));
  readers.spawn(read(100, 1));
  world.run(process, readers.join());
  world.run(process, read(64, 64));
  EXPECT_EQ(loads.size(), 3);
}

TEST_F(ReadThroughTest, AFailureIsNotRemembered) {
  failing = true;
  EXPECT_THROW(world.run(process, read(0, 1)), Error);
  failing = false;
  world.run(process, read(0, 1));
}

}  // namespace
}  // namespace millpond::pool
