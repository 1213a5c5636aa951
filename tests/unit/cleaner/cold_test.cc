// Cold data is recompressed, once, and only when that harms nobody.
#include "protocol/packing/piece.h"
#include "protocol/pool/recompressed.h"
#include "site.h"
#include "storage/map/boot_list.h"
#include "unit/probe_count.h"

namespace millpond::cleaner {
namespace {

using packing::Codec;
using testing::ElementsAre;

class Cold : public testing::Test {
 protected:
  static constexpr Duration kAge = 1min;
  static constexpr Duration kSurelyCold = 4 * kAge;
  static constexpr uint64_t kBlocks = 600;

  explicit Cold(uint32_t level = cluster::kOwnLevel) : site(1, level) {
    site.cold_after = kAge;
    site.has_text = true;
    pack_with({.owner = 1});
    site.create("a");
    site.write("a", blocks_between(0, kBlocks));
  }

  void pack_with(packing::KeyName name) {
    site.packs_with = *site.run(site.client.keys().get({name})).find(name);
  }
  std::map<uint64_t, Bytes> pieces_of(const std::string& name) {
    std::map<uint64_t, Bytes> pieces;
    for (const auto& [blocks, address] : site.run(site.chain_of(name).lookup({0, 4096}))) {
      if (!address) continue;
      for (const pool::Block& block : site.run(site.client.read_blocks(*address, blocks.count)))
        pieces[block.tag] = block.data;
    }
    return pieces;
  }
  std::set<Codec> codecs_of(const std::string& name, uint64_t first = 0, uint64_t end = kBlocks) {
    constexpr size_t kCodecAt = 15;
    std::set<Codec> codecs;
    for (const auto& [block, piece] : pieces_of(name)) {
      if (block >= first && block < end) codecs.insert(load<Codec>(piece, kCodecAt));
    }
    return codecs;
  }
  uint64_t stored_bytes() {
    uint64_t bytes = 0;
    for (const pool::StoredSegment& segment : site.segments()) bytes += segment.bytes();
    return bytes;
  }
  void expect_recompressed_only_after(const std::function<void()>& relief) {
    site.start_cleaner();
    site.world.run_for(kSurelyCold);
    EXPECT_THAT(codecs_of("a"), ElementsAre(Codec::kLz4));
    relief();
    site.world.run_for(kSurelyCold);
    EXPECT_THAT(codecs_of("a"), ElementsAre(Codec::kZstd));
    site.expect_contents();
  }

  Site site;
};

TEST_F(Cold, DataIsRecompressedAtItsAgeAndNeverAgain) {
  const uint64_t before = stored_bytes();
  sim::Process& cleaner = site.start_cleaner();
  site.world.run_for(kAge - 1s);
  EXPECT_THAT(codecs_of("a"), ElementsAre(Codec::kLz4));
  site.write("a", blocks_between(kBlocks, 2 * kBlocks));
  site.world.run_for(kAge - 5s);
  EXPECT_THAT(codecs_of("a"), ElementsAre(Codec::kZstd));
  EXPECT_THAT(codecs_of("a", kBlocks, 2 * kBlocks), ElementsAre(Codec::kLz4));
  site.world.run_for(kSurelyCold);
  EXPECT_LT(stored_bytes(), 2 * before * 9 / 10) << "the old segments are deleted";
  site.expect_contents();

  const std::vector<pool::StoredSegment> settled = site.segments();
  cleaner.kill();
  site.start_cleaner("another");
  site.world.run_for(kSurelyCold);
  EXPECT_EQ(site.segments(), settled);
}

TEST_F(Cold, BlocksKeepTheirKeysInMergedAndSharedLayers) {
  site.snapshot("a", "first");
  pack_with({.owner = 2, .tenant = packing::kSecondTenant});
  site.write("a", blocks_between(0, kBlocks, 3));
  site.snapshot("a", "second");
  site.remove("first");
  site.create("clone", "second");
  pack_with({.owner = 3});
  site.write("clone", blocks_between(0, kBlocks, 2));
  const auto keys_of = [this](const std::string& name) {
    std::vector<packing::KeyName> names;
    for (const auto& [block, piece] : pieces_of(name)) names.push_back(packing::key_of(piece));
    return names;
  };
  const auto before = std::pair(keys_of("a"), keys_of("clone"));
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  for (const char* name : {"a", "clone"}) EXPECT_THAT(codecs_of(name), ElementsAre(Codec::kZstd));
  EXPECT_EQ(std::pair(keys_of("a"), keys_of("clone")), before);
  site.expect_contents();
}

TEST_F(Cold, SurvivorsOfLaterCleaningAreNotWrittenOnceMore) {
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  site.write("a", blocks_between(kBlocks, 2 * kBlocks));
  std::set<uint64_t> dead = blocks_between(0, 2 * kBlocks);
  std::erase_if(dead, [](uint64_t block) { return block % 4 == 0; });
  site.write("a", dead, true);
  site.world.run_for(30s);
  const auto segment_of = [this](uint64_t block) {
    return site.run(site.chain_of("a").lookup({block, 1})).at(0).address->segment;
  };
  ASSERT_LT(site.stored_blocks(), kBlocks / 2 + 10);
  EXPECT_TRUE(pool::is_recompressed(segment_of(0)));
  EXPECT_FALSE(pool::is_recompressed(segment_of(kBlocks)));
}

TEST_F(Cold, WhatIsDeadInARecompressedSegmentOfAnOwnersTermIsFinal) {
  pb::Layer layer;
  layer.set_id(1);
  layer.set_term(2);
  layer.set_floor(5);
  EXPECT_TRUE(is_final(layer, {1, 2, pool::kRecompressed | 4}));
  EXPECT_FALSE(is_final(layer, {1, 2, pool::kRecompressed | 5}));
}

TEST_F(Cold, BootBlocksStayQuickThoughTheirListIsInALaterLayer) {
  pb::Layer layer = site.layer_of("a");
  layer.set_made_for(site.readers.at("a").disk);
  site.put(meta::layers() / layer.id(), layer);
  site.snapshot("a", "night");
  site.fixed_data[map::kBootListBlocks.first] = map::encode_boot_list({{{100, 64}}});
  site.write("a", {map::kBootListBlocks.first});
  site.readers.at("a").contents.erase(map::kBootListBlocks.first);
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  EXPECT_THAT(codecs_of("a", 0, 100), ElementsAre(Codec::kZstd));
  EXPECT_THAT(codecs_of("a", 100, 164), ElementsAre(Codec::kLz4));
  EXPECT_THAT(codecs_of("a", 164), ElementsAre(Codec::kZstd));
  site.expect_contents();
}

TEST_F(Cold, WhatDoesNotCompressIsNotCopied) {
  site.remove("a");
  site.noise_in = [](uint64_t) { return kBlockBytes; };
  site.create("noise");
  site.write("noise", blocks_between(0, kBlocks));
  const pb::Layer before = site.layer_of("noise");
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  EXPECT_EQ(site.layer_of("noise").map(), before.map());
}

TEST_F(Cold, LayersThatAreNotInMemoryHaveTheirTurn) {
  site.open_segments = 4;
  for (const char* name : {"b", "c", "d", "e"}) {
    site.create(name);
    site.write(name, blocks_between(0, kBlocks));
  }
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  for (const auto& [name, reader] : site.readers)
    EXPECT_THAT(codecs_of(name), ElementsAre(Codec::kZstd)) << name;
}

TEST_F(Cold, ALayerWhoseOrdersFailIsTriedSeldomAndHoldsUpNoOther) {
  site.packs_with->secret[0] ^= 1;
  site.create("unreadable");
  site.write("unreadable", blocks_between(0, 64));
  const ProbeCount tried("cleaner.recompressed_writable");
  site.start_cleaner();
  site.world.run_for(kSurelyCold);
  EXPECT_THAT(codecs_of("a"), ElementsAre(Codec::kZstd));
  EXPECT_THAT(codecs_of("unreadable"), ElementsAre(Codec::kLz4));
  EXPECT_LE(tried(), 30);
}

TEST_F(Cold, WaitsWhileGuestsWrite) {
  site.logged_each_second = 64 * kMiB;
  expect_recompressed_only_after([this] { site.logged_each_second = 0; });
}

TEST_F(Cold, WaitsWhileThePoolIsTroubled) {
  site.is_untroubled = false;
  expect_recompressed_only_after([this] { site.is_untroubled = true; });
}

TEST_F(Cold, ImagesAreLeftAlone) {
  site.snapshot("a", "golden");
  site.images = {site.readers.at("golden").layer};
  expect_recompressed_only_after([this] { site.images.clear(); });
}

class ColdInAnUpgrade : public Cold {
 protected:
  ColdInAnUpgrade() : Cold(cluster::kOldestLevel) {}
};

TEST_F(ColdInAnUpgrade, WaitsForItsEnd) {
  expect_recompressed_only_after([this] { site.level = cluster::kOwnLevel; });
}

}  // namespace
}  // namespace millpond::cleaner
