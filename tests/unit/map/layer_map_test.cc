#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "fixture.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::map {
namespace {

constexpr uint64_t k16TiB = 16 * kTiB / kBlockBytes;

LayerMap empty_map(Rig& rig, LayerId parent) {
  pb::Layer layer;
  layer.set_parent(parent);
  return {rig.cache, layer};
}

Extents walk(Rig& rig, const LayerMap& map) {
  Extents all;
  for (uint64_t block = 0; block < kAllBlocks.end();) {
    const BlockRange range = rig.run(map.next_range(block));
    for (const Extent& extent : rig.run(map.lookup(range))) append(all, extent);
    block = range.end();
  }
  return all;
}

void erase_unused_pages(Rig& rig, const LayerMap& map) {
  std::set<pool::SegmentId> used;
  for (const pool::Address& page : rig.run(map.pages())) used.insert(page.segment);
  std::erase_if(rig.pool.segments, [&](const auto& entry) { return !used.contains(entry.first); });
}

LayerMap aged_map(Rig& rig, int destages, size_t extents, uint64_t disk_blocks) {
  LayerMap map = empty_map(rig, 1);
  for (int i = 0; i < destages; ++i) {
    map = rig.run(map.apply(rig.scatter(extents, disk_blocks), rig.pool));
  }
  return map;
}

TEST(LayerMap, AgreesWithTheModel) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool has_parent, bool tiny_cache) {
    Rig rig(tiny_cache ? 0 : kMiB, seed);
    const uint64_t disk_blocks = 64 << rig.below(10);
    LayerMap map = empty_map(rig, has_parent);
    Model model;
    for (int step = 0; step < 20; ++step) {
      const Extents changes = rig.below(8) == 0
                                  ? rig.scatter(2, disk_blocks, disk_blocks / 4, 100)
                                  : rig.scatter(1 << rig.below(12), disk_blocks, 3, 10);
      map = rig.run(map.apply(changes, rig.pool));
      model.apply(changes);
      if (rig.below(4) == 0) map = LayerMap(rig.cache, record_of(map, has_parent));
      if (rig.below(4) == 0 && !rig.pool.segments.empty()) {
        const pool::SegmentId victim = rig.pool.segments.begin()->first;
        map = rig.run(map.move_pages({victim}, rig.pool));
        rig.pool.segments.erase(victim);
      }
      erase_unused_pages(rig, map);
      const BlockRange range{rig.below(disk_blocks), rig.below(2000)};
      RC_ASSERT(rig.run(map.lookup(range)) == model.lookup(range, has_parent));
    }
    const Extents all = model.lookup(kAllBlocks, has_parent);
    RC_ASSERT(walk(rig, map) == all);
    RC_ASSERT(record_of(map).data_blocks() == count_data(all));
  }));
}

TEST(LayerMap, AnAgedMapFoldsInPartsAndStaysRight) {
  constexpr uint64_t kDiskBlocks = 2'000'000;
  Rig rig(256 * kKiB);
  LayerMap map = empty_map(rig, 1);
  Model model;
  const uint64_t folds = probe_counts()["map.partial_fold"];
  for (int step = 0; step < 200; ++step) {
    const Extents changes = step % 50 == 49 ? rig.scatter(1, kDiskBlocks, 300'000, 100)
                                            : rig.scatter(rig.below(4000), kDiskBlocks, 2, 5);
    map = rig.run(map.apply(changes, rig.pool));
    model.apply(changes);
    EXPECT_LE(record_of(map).map().size(), 640U);
  }
  EXPECT_GT(probe_counts()["map.partial_fold"], folds);
  erase_unused_pages(rig, map);
  const Extents all = model.lookup(kAllBlocks, true);
  EXPECT_TRUE(walk(rig, map) == all);
  EXPECT_GE(record_of(map).data_blocks(), count_data(all));
  EXPECT_LE(record_of(map).data_blocks(), count_data(all) * 11 / 10);
}

TEST(LayerMap, OneChangeMayNeedSeveralSegmentsOfPages) {
  Rig rig(0);
  const Extents changes = rig.scatter(1'200'000, k16TiB);
  const LayerMap map = rig.run(empty_map(rig, 0).apply(changes, rig.pool));
  EXPECT_EQ(rig.pool.segments.size(), 2U);
  EXPECT_TRUE(walk(rig, map) == changes);
}

TEST(LayerMap, ScatteredBlocksTakeAtMost12BytesAndFewWrites) {
  Rig rig;
  const LayerMap map = aged_map(rig, 300, 1000, 10 * kMiB);
  const uint64_t blocks = record_of(map).data_blocks();
  EXPECT_LE(rig.cache.used_bytes(), 12 * blocks);
  EXPECT_LE(rig.pool.blocks_written, blocks / 20);
  EXPECT_LE(rig.pool.segments.size(), 300U);
  EXPECT_EQ(rig.pool.reads, 0U);
}

TEST(LayerMap, SequentialDataTakesNextToNothing) {
  Rig rig;
  LayerMap map = empty_map(rig, 0);
  for (uint64_t block = 0; block < 10 * kGiB / kBlockBytes; block += pool::kMaxSegmentBlocks) {
    map =
        rig.run(map.apply({{{block, pool::kMaxSegmentBlocks}, rig.pool.new_segment()}}, rig.pool));
  }
  EXPECT_LE(rig.cache.used_bytes(), 32 * kKiB);
}

TEST(LayerMap, ZerosCostNothingByLengthAndVanishWithNoParent) {
  for (const LayerId parent : {0, 1}) {
    Rig rig;
    const Extents zeros{{{0, k16TiB}, std::nullopt}};
    LayerMap map = rig.run(empty_map(rig, parent).apply(rig.scatter(5000, k16TiB), rig.pool));
    const uint64_t written = rig.pool.blocks_written;
    map = rig.run(map.apply(zeros, rig.pool));
    EXPECT_EQ(rig.pool.blocks_written, written);
    EXPECT_EQ(rig.run(map.lookup(kAllBlocks)), parent == 0 ? Extents() : zeros);
    EXPECT_EQ(record_of(map).data_blocks(), 0U);
    EXPECT_EQ(record_of(map).map().empty(), parent == 0);
    EXPECT_TRUE(rig.run(map.pages()).empty());
  }
}

TEST(LayerMap, AnOldVersionIsUnchangedAndThenStale) {
  Rig rig(0);
  const Extents first = rig.scatter(3000, 100'000);
  const LayerMap old = rig.run(empty_map(rig, 0).apply(first, rig.pool));
  const LayerMap next = rig.run(old.apply(rig.scatter(3000, 100'000), rig.pool));
  EXPECT_EQ(walk(rig, old), first);
  erase_unused_pages(rig, next);
  EXPECT_EQ(code_of([&] { walk(rig, old); }), Code::kStale);
}

TEST(LayerMap, RefusesADamagedRootAndAMisplacedPage) {
  Rig rig(0);
  const LayerMap map = aged_map(rig, 1, 3000, 100'000);
  const pb::Layer good = record_of(map);
  for (size_t size = 1; size <= good.map().size() + 1; ++size) {
    pb::Layer layer = good;
    layer.mutable_map()->resize(size);
    EXPECT_EQ(code_of([&] { LayerMap(rig.cache, layer); }).has_value(), size != good.map().size());
  }
  std::vector<pool::Block>& pages = rig.pool.segments.begin()->second;
  std::swap(pages[0].data, pages[1].data);
  EXPECT_EQ(code_of([&] { walk(rig, map); }), Code::kDamaged);
}

TEST(PageCache, ConcurrentMissesMakeOneReadEvenIfTheFirstIsCancelled) {
  Rig rig(0);
  const Extents changes = rig.scatter(100, 1000);
  const LayerMap map = rig.run(empty_map(rig, 0).apply(changes, rig.pool));
  std::vector<Task<Result<Extents>>> lookups;
  lookups.push_back(attempt(with_timeout(rig.process.env(), 10us, map.lookup({0, 1000}))));
  for (int i = 0; i < 50; ++i) {
    lookups.push_back(attempt(with_timeout(rig.process.env(), 1s, map.lookup({0, 1000}))));
  }
  const std::vector<Result<Extents>> results =
      rig.run(gather(rig.process.env(), std::move(lookups)));
  EXPECT_FALSE(results.front());
  for (size_t i = 1; i < results.size(); ++i) EXPECT_EQ(results[i].value(), changes);
  EXPECT_EQ(rig.pool.reads, 2U);
}

TEST(PageCache, KeepsToItsCapacity) {
  Rig rig(100 * kKiB);
  const LayerMap map = aged_map(rig, 20, 5000, 10 * kMiB);
  walk(rig, map);
  EXPECT_GT(rig.cache.bytes_read(), 400 * kKiB);
  EXPECT_LE(rig.cache.used_bytes(), 100 * kKiB);
}

}  // namespace
}  // namespace millpond::map
