#include <gmock/gmock.h>

#include <random>

#include "sim/world/world.h"
#include "storage/pool/cached_reader.h"
#include "unit/pool/contents.h"
#include "unit/probe_count.h"

namespace millpond::pool {
namespace {

// Blocks are numbered through segments of 1,024.
Address place_of(uint32_t block) { return {{1, 1, block / 1024}, 1, block % 1024}; }

SealedRun run_at(Address address, uint32_t count) {
  SealedRun run{Bytes::allocate(count * sizeof(Seal)), Bytes::allocate(count * kBlockBytes)};
  for (uint32_t i = 0; i < count; ++i) {
    const uint32_t block = address.segment.counter * 1024 + address.slot + i;
    const Seal seal{{block, 0}, 1};
    std::memcpy(run.seals.mutable_data() + i * sizeof seal, &seal, sizeof seal);
    std::memcpy(run.data.mutable_data() + i * kBlockBytes, &block, sizeof block);
    std::memcpy(run.data.mutable_data() + (i + 1) * kBlockBytes - 4, &block, sizeof block);
  }
  return run;
}

void expect_blocks(const SealedRuns& runs, uint32_t block, uint32_t count) {
  const uint32_t end = block + count;
  for (const SealedRun& run : runs) {
    for (uint32_t i = 0; i < run.count(); ++i, ++block) {
      ASSERT_EQ(run.seal(i).tag(), block);
      ASSERT_EQ(load<uint32_t>(run.block(i)), block);
      ASSERT_EQ(load<uint32_t>(run.block(i), kBlockBytes - 4), block);
    }
  }
  ASSERT_EQ(block, end);
}

class ExtentCacheTest : public testing::Test {
 protected:
  bool read(uint32_t block, uint32_t count, Favour favour = Favour::kNo) {
    SealedRuns runs;
    const uint32_t found = cache.find(place_of(block), count, runs);
    expect_blocks(runs, block, found);
    runs.clear();
    if (found < count) cache.insert(place_of(block), run_at(place_of(block), count), favour);
    return found == count;
  }

  // The share of hits.
  double pass(uint32_t first, uint32_t blocks, Favour favour = Favour::kNo, uint32_t step = 4) {
    double hits = 0;
    for (uint32_t i = 0; i < blocks; i += step) hits += read(first + i, step, favour) ? step : 0;
    return hits / blocks;
  }

  sim::World world;
  ExtentCache cache{world.process("host").env(), 16 * kMiB};
};

TEST_F(ExtentCacheTest, GivesTheRightBlocksAndKeepsToItsSizeWhileSomeAreLent) {
  std::mt19937 random(1);
  std::vector<std::tuple<SealedRuns, uint32_t, uint32_t>> loans(8);
  for (uint64_t i = 0; i < 30'000; ++i) {
    const uint32_t block = random() % (random() % 2 == 0 ? 2000 : 20'000) + i / 10'000 * 3000;
    const uint32_t count = std::min<uint32_t>(1 + random() % 12, 1024 - block % 1024);
    read(block, count, i % 50 == 0 ? Favour::kYes : Favour::kNo);
    ASSERT_LE(cache.held_bytes(), 16 * kMiB);
    if (i % 7001 == 0) cache.forget_if([](const SegmentId& id) { return id.counter % 2 == 0; });
    if (i % 100 != 0) continue;
    auto& [runs, first, found] = loans[random() % loans.size()];
    expect_blocks(runs, first, found);
    runs.clear();
    first = block;
    found = cache.find(place_of(block), count, runs);
  }
  EXPECT_GT(cache.held_bytes(), 13 * kMiB);
}

SealedRun packed_run_at(Address address, uint32_t count) {
  SealedBlocks blocks;
  for (uint32_t i = 0; i < count; ++i) {
    const Bytes data = packed_content_of(address.segment.counter, address.slot + i);
    blocks.push_back({seal_of(address + i, i, data), data});
  }
  return join_blocks(blocks);
}

TEST_F(ExtentCacheTest, KeepsNoPackedBlockUnlessItIsMadeTo) {
  cache.insert(place_of(0), packed_run_at(place_of(0), 20));
  EXPECT_EQ(cache.held_bytes(), kBlockBytes);
}

TEST_F(ExtentCacheTest, HoldsMorePackedBlocksThanPlainOnesAndGivesThemAsTheyCame) {
  ExtentCache packed(world.process("node").env(), 4 * kMiB, Check::kNo, Keeps::kAny);
  std::mt19937 random(1);
  for (int i = 0; i < 6000; ++i) {
    const Address address =
        place_of(random() % (i % 2 == 0 ? 600 : 6000) + i / 2000 * uint64_t{1000});
    const uint32_t count = std::min<uint32_t>(1 + random() % 12, 1024 - address.slot);
    SealedRuns runs;
    const bool is_hit = packed.find(address, count, runs) == count;
    Address at = address;
    for (const SealedRun& run : runs)
      ASSERT_TRUE(is_intact(std::exchange(at, at + run.count()), run));
    runs.clear();
    if (!is_hit) packed.insert(address, packed_run_at(address, count));
  }
  uint64_t blocks = 0;
  uint64_t bytes = 0;
  for (uint32_t block = 0; block < 9000; ++block) {
    SealedRuns runs;
    blocks += packed.find(place_of(block), 1, runs);
    bytes += runs.empty() ? 0 : runs[0].data.size();
  }
  EXPECT_EQ(bytes, packed.held_bytes());
  EXPECT_GT(blocks, 4 * kMiB / kBlockBytes);
}

TEST_F(ExtentCacheTest, NamesTheRangeThatItLacks) {
  read(4, 4);
  read(8, 2);
  read(12, 4);
  const auto gap = [&](uint32_t block, uint32_t count) {
    const auto [skip, lacking] = cache.gap(place_of(block), count);
    return std::pair<int, int>(skip, lacking);
  };
  EXPECT_EQ(gap(5, 5), std::pair(5, 0));
  EXPECT_EQ(gap(5, 10), std::pair(5, 2));
  EXPECT_EQ(gap(0, 10), std::pair(0, 4));
  EXPECT_EQ(gap(0, 20), std::pair(0, 20));
  EXPECT_EQ(gap(14, 4), std::pair(2, 2));
}

TEST_F(ExtentCacheTest, KeepsNoBlockWithASealOfZeros) {
  SealedRun run = run_at(place_of(0), 3);
  std::memset(run.seals.mutable_data() + sizeof(Seal), 0, sizeof(Seal));
  cache.insert(place_of(0), run);
  EXPECT_EQ(cache.held_bytes(), 2 * kBlockBytes);
  EXPECT_EQ(cache.gap(place_of(0), 3).skip, 1);
}

TEST_F(ExtentCacheTest, AScanLeavesWhatIsInUse) {
  pass(0, 3000);
  pass(0, 3000);
  pass(10'000, 100'000);
  EXPECT_EQ(pass(0, 3000), 1);
}

TEST_F(ExtentCacheTest, ALoopOfTwiceItsSizeHitsInProportion) {
  pass(0, 8192);
  for (int i = 0; i < 5; ++i) EXPECT_GT(pass(0, 8192), 0.4) << i;
}

TEST_F(ExtentCacheTest, TakesOnANewWorkingSet) {
  for (int i = 0; i < 5; ++i) pass(0, 3000);
  for (int i = 0; i < 5; ++i) pass(10'000, 3000);
  EXPECT_GT(pass(10'000, 3000), 0.99);
}

TEST_F(ExtentCacheTest, FavouredBlocksGetInAtOnceAndOutlastARepeatedScan) {
  for (int i = 0; i < 3; ++i) pass(10'000, 3600);
  pass(0, 3000, Favour::kYes);
  for (int i = 0; i < 10; ++i) pass(20'000, 2000);
  EXPECT_EQ(pass(0, 3000), 1);
}

TEST_F(ExtentCacheTest, FavouredBlocksThatFindNoRoomSeldomSearchForIt) {
  // Each slab has a little that they could displace, but too little to be worth it.
  for (uint32_t i = 0; i < 4000; ++i) read(2 * i, 1, i % 8 == 0 ? Favour::kNo : Favour::kYes);
  const ProbeCount searches("pool.cache_had_no_room");
  pass(10'000, 2000, Favour::kYes, 1);
  EXPECT_GT(searches(), 0);
  EXPECT_LT(searches(), 20);
}

TEST_F(ExtentCacheTest, BorrowedMemoryHoldsWhatALeaderHasReadAndGoesBackWhileItIsLent) {
  pass(0, 4000, Favour::kYes);
  EXPECT_TRUE(cache.borrow_at_most(16 * kMiB));
  for (uint32_t first = 10'000; first < 30'000; first += 2000) {
    pass(first + 1000, 2000, Favour::kYes);
    EXPECT_EQ(pass(first + 1000, 2000, Favour::kYes), 1);
  }
  world.run_for(1s);
  EXPECT_GT(cache.held_bytes(), 24 * kMiB);
  EXPECT_LE(cache.borrowed_bytes(), 16 * kMiB);

  std::vector<SealedRuns> loans(1000);
  for (uint32_t i = 0; i < 1000; ++i) cache.find(place_of(27'000 + 4 * i), 4, loans[i]);
  EXPECT_FALSE(cache.borrow_at_most(0));
  while (!cache.borrow_at_most(0)) pass(40'000, 100);
  pass(50'000, 4000);
  EXPECT_EQ(cache.borrowed_bytes(), 0);
  EXPECT_LE(cache.held_bytes(), 16 * kMiB);
  for (uint32_t i = 0; i < 1000; ++i) expect_blocks(loans[i], 27'000 + 4 * i, 4);
  EXPECT_EQ(pass(0, 3000), 1);
}

TEST(Arena, MakesAllItsSlabsAheadOnlyIfItIsToldTo) {
  sim::World world;
  Arena arena(world.process("host").env(), 16 * kMiB);
  world.run_for(1s);
  EXPECT_EQ(arena.spare_slabs(), 0);
  arena.take();
  arena.commit();
  world.run_for(1s);
  EXPECT_EQ(arena.spare_slabs(), arena.most_slabs() - 1);
}

class CachedReaderTest : public testing::Test {
 protected:
  Task<SealedRun> load(Address address, uint32_t count) {
    loads.emplace_back(address.slot, count);
    co_await process.env().sleep(1ms);
    ++finished_loads;
    if (failing) throw Error(Code::kStale, "gone");
    if (address.slot == damaged_slot) throw Error(Code::kDamaged, "bad");
    co_return last_load = run_at(address, count);
  }

  Task<> read(uint32_t slot, uint32_t count) {
    const Result<SealedRuns> runs = co_await attempt(cache.read(place_of(slot), count));
    if (runs) expect_blocks(*runs, slot, count);
    ++(runs ? finished_reads : failed_reads);
  }

  sim::World world;
  sim::Process& process = world.process("host");
  CachedReader cache{process.env(), kMiB,
                     [this](Address address, uint32_t count) { return load(address, count); }};
  std::vector<std::pair<uint32_t, uint32_t>> loads;
  int finished_loads = 0;
  int finished_reads = 0;
  int failed_reads = 0;
  bool failing = false;
  std::optional<uint32_t> damaged_slot;
  SealedRun last_load;
};

TEST_F(CachedReaderTest, OverlappingMissesLoadEachBlockOnce) {
  TaskGroup readers(process.env());
  readers.spawn(read(4, 4));
  readers.spawn(read(5, 1));
  readers.spawn(read(2, 10));
  world.run(process, readers.join());
  world.run(process, read(0, 12));
  using testing::Pair;
  EXPECT_THAT(loads, testing::ElementsAre(Pair(4, 4), Pair(2, 2), Pair(8, 4), Pair(0, 2)));
  EXPECT_EQ(finished_reads, 4);
}

TEST_F(CachedReaderTest, AReadOutlivesTheCallerWhoseLoadItJoined) {
  TaskGroup first(process.env());
  TaskGroup second(process.env());
  first.spawn(read(0, 2));
  second.spawn(read(1, 1));
  world.run_for(500us);
  first.cancel();
  world.run(process, second.join());
  EXPECT_EQ(finished_loads, 1);
  EXPECT_EQ(finished_reads, 1);
}

TEST_F(CachedReaderTest, ALoadEndsWithItsLastCaller) {
  TaskGroup reader(process.env());
  reader.spawn(read(0, 2));
  world.run_for(500us);
  reader.cancel();
  world.run_for(1s);
  EXPECT_EQ(finished_loads, 0);
  world.run(process, read(0, 2));
  EXPECT_EQ(finished_reads, 1);
}

TEST_F(CachedReaderTest, ALongReadIsCachedOnceItIsRepeatedOrShared) {
  for (int i = 0; i < 3; ++i) world.run(process, read(0, 64));
  EXPECT_EQ(loads.size(), 2);
  TaskGroup readers(process.env());
  readers.spawn(read(64, 64));
  readers.spawn(read(100, 1));
  world.run(process, readers.join());
  world.run(process, read(64, 64));
  EXPECT_EQ(loads.size(), 3);
}

TEST_F(CachedReaderTest, AFloodEntersAFullCacheOnlyWithWhatItRepeats) {
  const auto loads_for_three_reads = [&](uint32_t slot) {
    loads.clear();
    for (int i = 0; i < 3; ++i)
      world.run(process, cache.read(place_of(slot), 1, Favour::kIfRepeated));
    return loads.size();
  };
  EXPECT_EQ(loads_for_three_reads(0), 1);
  for (uint32_t slot = 1; slot < 300; ++slot) world.run(process, read(slot, 1));
  EXPECT_EQ(loads_for_three_reads(300), 2);
}

TEST_F(CachedReaderTest, DamageInAJoinedLoadFailsOnlyThoseWhoWantThatBlock) {
  damaged_slot = 0;
  TaskGroup readers(process.env());
  readers.spawn(read(0, 8));
  readers.spawn(read(0, 1));
  readers.spawn(read(7, 1));
  world.run(process, readers.join());
  EXPECT_EQ(failed_reads, 2);
  EXPECT_EQ(finished_reads, 1);
}

TEST_F(CachedReaderTest, AShortReadDoesNotKeepTheLongLoadThatItJoined) {
  TaskGroup first(process.env());
  first.spawn(read(0, 64));
  const SealedRuns runs = world.run(process, cache.read(place_of(7), 1));
  expect_blocks(runs, 7, 1);
  ASSERT_EQ(loads.size(), 1);
  EXPECT_FALSE(last_load.data.is_shared());
}

TEST_F(CachedReaderTest, AFailureReachesAllWhoWaitAndIsNotRemembered) {
  failing = true;
  TaskGroup readers(process.env());
  readers.spawn(read(0, 1));
  readers.spawn(read(0, 1));
  world.run(process, readers.join());
  EXPECT_EQ(failed_reads, 2);
  failing = false;
  world.run(process, read(0, 1));
  EXPECT_EQ(finished_reads, 1);
  EXPECT_EQ(loads.size(), 2);
}

}  // namespace
}  // namespace millpond::pool
