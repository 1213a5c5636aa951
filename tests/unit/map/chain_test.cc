#include "storage/map/chain.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "fixture.h"
#include "protocol/meta/catalog.h"
#include "sim/world/memory_store.h"

namespace millpond::map {
namespace {

struct ChainRig : Rig {
  using Rig::Rig;

  void put(const pb::Layer& layer) {
    meta::Reader reader(client);
    const auto old = run(reader.get(meta::layers() / layer.id()));
    meta::Transaction transaction(client);
    transaction.expect(meta::layers() / layer.id(), old ? old->revision : 0);
    transaction.put(meta::layers() / layer.id(), layer);
    CHECK(run(transaction.commit()));
  }

  void change(pb::Layer& layer, const Extents& changes) {
    run(LayerMap(cache, layer).apply(changes, pool)).store_in(layer);
    put(layer);
  }

  pb::Layer add_layer(const pb::Layer* parent, const Extents& changes) {
    pb::Layer layer = meta::new_layer(process.env(), 0, parent);
    change(layer, changes);
    return layer;
  }

  Chain load(const pb::Layer& layer) {
    meta::Reader reader(client);
    return run(chains.load(reader, layer.id()));
  }

  Extents data_in(const Chain& chain, BlockRange range) {
    Extents extents = run(chain.lookup(range));
    std::erase_if(extents, [](const Extent& extent) { return !extent.address; });
    return extents;
  }

  sim::MemoryStore store{world};
  meta::Client client{process.env(), store};
  Chains chains{cache};
};

TEST(Chain, ABlockThatIsOnlyPatchedHasChanged) {
  ChainRig rig;
  const pb::Layer image = rig.add_layer(nullptr, {{{0, 100}, rig.pool.new_segment()}});
  const pb::Layer clone = rig.add_layer(
      &image, {{{3, 1}, rig.pool.new_segment()}, {patches_of({7, 2}), rig.pool.new_segment()}});
  const Chain::Difference difference = rig.run(rig.load(clone).compare(rig.load(image), {0, 100}));
  EXPECT_EQ(difference.end, 100);
  EXPECT_EQ(difference.blocks, (Extents{{{3, 1}, std::nullopt}, {{7, 2}, std::nullopt}}));
}

TEST(Chain, OnlyAMapWithPatchesHasARootThatOlderProgramsRefuse) {
  ChainRig rig;
  pb::Layer layer = rig.add_layer(nullptr, {{{0, 100}, rig.pool.new_segment()}});
  EXPECT_EQ(layer.map().front(), 1);
  rig.change(layer, {{patches_of({7, 1}), rig.pool.new_segment()}});
  EXPECT_EQ(layer.map().front(), 2);
}

TEST(Chain, EveryBranchOfATreeAgreesWithItsModel) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool tiny_cache) {
    constexpr uint64_t kDiskBlocks = 30'000;
    ChainRig rig(tiny_cache ? 0 : kMiB, seed);
    std::vector<pb::Layer> layers;
    std::vector<Model> models;
    std::vector<Chain> chains;
    for (size_t i = 0; i < 12; ++i) {
      const size_t parent = i - 1 - rig.below(std::clamp<size_t>(i, 1, 3));
      const Extents changes = rig.below(5) == 0 ? rig.scatter(1, kDiskBlocks, 9000, 100)
                                                : rig.scatter(rig.below(300), kDiskBlocks, 8, 20);
      layers.push_back(rig.add_layer(i == 0 ? nullptr : &layers[parent], changes));
      models.push_back(i == 0 ? Model() : models[parent]);
      models.back().apply(changes);
      chains.push_back(rig.load(layers.back()));
    }
    for (int read = 0; read < 60; ++read) {
      const size_t i = rig.below(chains.size());
      const BlockRange range{rig.below(kDiskBlocks), rig.below(2 << rig.below(16))};
      RC_ASSERT(rig.data_in(chains[i], range) == models[i].lookup(range, false));
    }
  }));
}

TEST(Chain, Depth1000LoadsInFewRoundsAndThenReadsNoOtherLayer) {
  ChainRig rig(256 * kKiB);
  Model model;
  pb::Layer layer;
  for (int depth = 0; depth < 1000; ++depth) {
    const Extents changes = rig.scatter(30, 8192);
    layer = rig.add_layer(depth == 0 ? nullptr : &layer, changes);
    model.apply(changes);
  }
  rig.store.latency = {1ms, 1ms};
  const Duration start = rig.world.now();
  const Chain chain = rig.load(layer);
  EXPECT_LE(rig.world.now() - start, 15 * 2ms);

  EXPECT_EQ(rig.data_in(chain, kAllBlocks), model.lookup(kAllBlocks, false));
  rig.data_in(chain, {0, 1});
  for (uint64_t block = 0; block < 8192; block += 13) {
    const uint64_t reads = rig.pool.reads;
    EXPECT_EQ(rig.data_in(chain, {block, 1}), model.lookup({block, 1}, false));
    EXPECT_LE(rig.pool.reads, reads + 1);
  }
}

TEST(Chain, AVeryDeepOneIsFreedWithoutRecursion) {
  ChainRig rig;
  Chain chain;
  meta::Versioned<pb::Layer> layer;
  for (LayerId id = 1; id <= 300'000; ++id) {
    layer.record.set_id(id);
    layer.record.set_parent(id - 1);
    chain = rig.chains.extend(std::move(chain), layer);
  }
  EXPECT_TRUE(rig.run(chain.lookup({0, 1})).empty());
}

TEST(Chain, ViewsAreSharedAndOutliveAMoveOfBlocks) {
  ChainRig rig;
  const pb::Layer image = rig.add_layer(nullptr, rig.scatter(2000, 8192));
  pb::Layer update = rig.add_layer(&image, rig.scatter(2000, 8192));
  const pb::Layer top = rig.add_layer(&update, rig.scatter(2000, 8192));
  const Chain before = rig.load(top);
  const Extents old = rig.data_in(before, {0, 8192});

  Extent moved = rig.run(LayerMap(rig.cache, update).lookup(kAllBlocks)).front();
  moved.address = rig.pool.new_segment();
  rig.change(update, {moved});
  const uint64_t used = rig.cache.used_bytes();
  const Extents shadow = rig.run(LayerMap(rig.cache, top).lookup(kAllBlocks));
  EXPECT_EQ(rig.data_in(rig.load(top), {0, 8192}), overlay(overlay(old, {&moved, 1}), shadow));
  EXPECT_EQ(rig.data_in(before, {0, 8192}), old);
  EXPECT_EQ(rig.cache.used_bytes(), used);
}

TEST(Chain, OneThatIsToReplaceAnotherHasItsViewsBeforehand) {
  ChainRig rig;
  const pb::Layer image = rig.add_layer(nullptr, rig.scatter(2000, 8192));
  const Chain before = rig.load(rig.add_layer(&image, rig.scatter(2000, 8192)));
  const Chain after = rig.load(rig.add_layer(&image, rig.scatter(2000, 8192)));
  rig.data_in(before, {0, 1});

  Extents found;
  ASSERT_FALSE(after.try_lookup({0, 1}, found));
  rig.run(after.prepare_to_replace(before));
  EXPECT_TRUE(after.try_lookup({0, 1}, found));
}

TEST(Chain, RefusesLayersThatAreUnfinishedGoneOrInALoop) {
  ChainRig rig;
  pb::Layer base = rig.add_layer(nullptr, {});
  const pb::Layer top = rig.add_layer(&base, {});
  base.set_disk(5);
  rig.put(base);
  EXPECT_EQ(code_of([&] { rig.load(top); }), Code::kBusy);
  base.set_parent(top.id());
  rig.put(base);
  EXPECT_EQ(code_of([&] { rig.load(top); }), Code::kDamaged);
  base.set_id(99);
  EXPECT_EQ(code_of([&] { rig.load(base); }), Code::kStale);
  EXPECT_EQ(code_of([&] { rig.chains.extend({}, {top, 1}); }), Code::kStale);
}

}  // namespace
}  // namespace millpond::map
