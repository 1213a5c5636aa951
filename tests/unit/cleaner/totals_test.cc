// A pool whose segments do not all fit in a manager's memory.
#include "site.h"
#include "storage/cleaner/audit.h"
#include "storage/cleaner/segment_inventory.h"
#include "unit/probe_count.h"

namespace millpond::cleaner {
namespace {

// Twenty disks of ten segments each, and a segment inventory that holds thirty.
class LargePool : public testing::Test {
 protected:
  static constexpr uint64_t kMostOpen = 30;

  LargePool() {
    site.open_segments = kMostOpen;
    site.packs_with = *site.run(site.client.keys().get({{.owner = 1}})).find({.owner = 1});
    for (int disk = 0; disk < 20; ++disk) {
      site.create(name_of(disk));
      for (uint64_t i = 0; i < 10; ++i) site.write(name_of(disk), blocks_between(4 * i, 4 * i + 4));
    }
  }

  static std::string name_of(int disk) { return fmt::format("d{}", disk); }
  void refresh(const LayerSet& changed_records = {}) {
    site.run(segment_inventory.refresh());
    segment_inventory.note_records(changed_records);
  }
  void expect_true_totals() {
    std::map<LayerId, uint64_t> stored;
    std::map<LayerId, uint64_t> counted;
    for (const pool::StoredSegment& segment : site.segments())
      stored[segment.id.layer] += segment.bytes();
    for (const auto& [id, shelf] : segment_inventory.shelves()) {
      if (shelf.bytes > 0) counted[id] = shelf.bytes;
    }
    EXPECT_EQ(counted, stored);
  }

  Site site;
  SegmentInventory segment_inventory{site.network, site.directory, site.tools, kMostOpen};
};

TEST_F(LargePool, TotalsCountEachSegmentOnceThoughFewAreKept) {
  refresh();
  EXPECT_LE(segment_inventory.open_count(), kMostOpen);
  expect_true_totals();
  for (int disk = 0; disk < 20; ++disk) site.write(name_of(disk), {100, 101});
  // One of them has come and gone between two refreshes.
  const std::vector<pool::StoredSegment> all = site.segments();
  site.run(site.client.erase({all.end() - 2, all.end()}));
  const ProbeCount sweeps("cleaner.listed_all");
  refresh();
  EXPECT_EQ(sweeps(), 0);
  expect_true_totals();
}

// Each layer must make room for the next as soon as it has been scanned.
TEST(Rotation, ALayerIsConvertedInTheVisitThatFindsItsPlainBlocks) {
  Site site;
  site.open_segments = 1;
  site.converts = true;
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    site.create(name);
    site.write(name, blocks_between(0, 300));
  }
  site.start_cleaner();
  site.world.run_for(2min);
  for (const char* name : {"a", "b", "c", "d", "e", "f"})
    EXPECT_EQ(site.layer_of(name).keys_size(), 1) << name;
  site.expect_contents();
}

TEST_F(LargePool, ANodesReturnListsOnlyWhatItMissed) {
  refresh();
  const pool::StoredSegment missed = site.segments().back();
  const NodeId away = site.directory.group(missed.group)->group().nodes(0);
  pool::Rig::Node& node = *std::ranges::find(site.nodes, away, &pool::Rig::Node::id);
  node.process.kill();
  site.world.run_for(2s);
  site.run(site.client.erase({missed}));
  refresh();
  site.start(node);
  site.world.run_for(3s);
  const ProbeCount sweeps("cleaner.listed_all");
  refresh();
  segment_inventory.take_touched();
  refresh();
  EXPECT_EQ(sweeps(), 0);
  EXPECT_EQ(segment_inventory.take_touched(), LayerSet{missed.id.layer});
  expect_true_totals();
}

TEST_F(LargePool, GroupsThatWereWhollyAwayAreListedAsSoonAsTheyReturn) {
  for (const int i : {0, 1}) site.nodes[i].process.kill();
  site.world.run_for(2s);
  refresh();
  for (const int i : {0, 1}) site.start(site.nodes[i]);
  site.world.run_for(3s);
  refresh();
  expect_true_totals();
}

TEST_F(LargePool, ACheckTakesAFewLayersAtATimeAndGoesOnFromTheLastSoundOnes) {
  const pool::StoredSegment lost = site.segments().back();
  site.run(site.client.erase({lost}));
  refresh();
  MapReport first;
  site.run(audit_maps(site.tools, segment_inventory, {}, Scope::kAll, first));
  EXPECT_EQ(first.layers, 20);
  ASSERT_EQ(first.problems.size(), 1);
  EXPECT_GE(first.sound_layers, 10);

  site.run(site.client.erase({site.segments().front()}));
  MapReport rest{.sound_below = first.sound_below, .sound_layers = first.sound_layers};
  site.run(audit_maps(site.tools, segment_inventory, {}, Scope::kAll, rest));
  EXPECT_EQ(rest.layers, 20);
  EXPECT_EQ(rest.problems, first.problems);
}

TEST_F(LargePool, EveryLayerHasItsTurnAndThenTheCleanerRests) {
  site.start_cleaner();
  site.world.run_for(1min);
  for (int disk = 0; disk < 20; ++disk) site.write(name_of(disk), blocks_between(0, 40));
  for (int disk = 0; disk < 20; ++disk) site.write(name_of(disk), {0});
  site.remove("d3");
  site.world.run_for(1min);
  EXPECT_LE(site.stored_blocks(), site.live_blocks() * 11 / 10);
  site.expect_contents();
  site.world.run_for(1min);
  const ProbeCount turns("cleaner.shelves_opened");
  site.world.run_for(10min);
  EXPECT_EQ(turns(), 0);
}

}  // namespace
}  // namespace millpond::cleaner
