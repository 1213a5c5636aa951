// The bounds on garbage, where the blocks that die are far larger than those that live.
#include "site.h"
#include "unit/probe_count.h"

namespace millpond::cleaner {
namespace {

constexpr uint64_t kHotBlocks = 32;

// By the segments that a manager holds in memory.
class UnevenBlocks : public testing::TestWithParam<uint64_t> {
 protected:
  UnevenBlocks() {
    site.open_segments = GetParam();
    const packing::KeyName name{.owner = 1};
    site.packs_with = *site.run(site.client.keys().get({name})).find(name);
  }

  void make_large(std::function<bool(uint64_t block)> is_large) {
    site.noise_in = [is_large = std::move(is_large)](uint64_t block) {
      return is_large(block) ? kBlockBytes : sizeof(uint64_t);
    };
  }
  uint64_t stored_bytes() {
    uint64_t bytes = 0;
    for (const pool::StoredSegment& segment : site.segments()) bytes += segment.bytes();
    return bytes;
  }
  // Rewrites the first blocks of every disk, too often for the pool to be idle.
  uint64_t peak_while_rewriting() {
    uint64_t peak = 0;
    for (int i = 0; i < 40; ++i, site.world.run_for(1s)) {
      for (const auto& [name, disk] : site.readers) site.write(name, blocks_between(0, kHotBlocks));
      peak = std::max(peak, stored_bytes());
    }
    return peak;
  }

  Site site;
};
INSTANTIATE_TEST_SUITE_P(Open, UnevenBlocks, testing::Values(kOpenSegments, 6));

TEST_P(UnevenBlocks, TrimsOfTheFewLargeOnesFreeTheirBytes) {
  make_large([](uint64_t block) { return block % 40 == 0; });
  site.create("a");
  site.write("a", blocks_between(0, 4096));
  const uint64_t before = stored_bytes();
  site.write("a", blocks_between(0, 4096, 40), true);
  site.start_cleaner();
  site.world.run_for(20s);
  EXPECT_LT(stored_bytes(), before - 4096 / 40 * kBlockBytes * 9 / 10);
  site.expect_contents();
}

TEST_P(UnevenBlocks, ThatCouldNotBeWeighedAreWeighedLater) {
  make_large([](uint64_t block) { return block < 16; });
  site.create("a");
  site.write("a", blocks_between(0, 256));
  // So small a map lies in the layer's record, and can be read without the pool.
  site.write("a", blocks_between(0, 16), true);
  const uint64_t before = stored_bytes();
  const ProbeCount failures("cleaner.not_weighed");
  for (const Site::Node& node : site.nodes) node.drive().read_error_rate = 1;
  site.start_cleaner();
  site.wait_until([&] { return failures() > 0; });
  for (const Site::Node& node : site.nodes) node.drive().read_error_rate = 0;
  site.world.run_for(20s);
  EXPECT_LT(stored_bytes(), before / 2);
}

TEST_P(UnevenBlocks, TrimsOfManySmallOnesMoveNothing) {
  make_large([](uint64_t block) { return block % 2 == 0; });
  site.create("a");
  site.write("a", blocks_between(0, 1024));
  site.write("a", blocks_between(1, 1024, 2), true);
  const std::vector<pool::StoredSegment> written = site.segments();
  site.start_cleaner();
  site.world.run_for(20s);
  EXPECT_EQ(site.segments(), written);
}

TEST_P(UnevenBlocks, LeaveABusyPoolGarbageOfHalfItsLiveBytes) {
  make_large([](uint64_t block) { return block < kHotBlocks; });
  site.create("a");
  site.write("a", blocks_between(0, 20'000));
  const uint64_t live = stored_bytes();
  site.start_cleaner();
  EXPECT_LT(peak_while_rewriting(), live * 3 / 2);
}

// The disks take turns in memory, and their trims come after the first.
TEST_P(UnevenBlocks, AreFoundDeadInDisksThatHaveHadTheirTurn) {
  make_large([](uint64_t block) { return block % 32 == 0 || block >= 4096; });
  const auto names = {"a", "b", "c"};
  for (const char* name : names) {
    site.create(name);
    site.write(name, blocks_between(0, 4096));
  }
  const uint64_t live = stored_bytes() - names.size() * 4096 / 32 * kBlockBytes;
  site.create("busy");
  site.start_cleaner();
  const auto keep_busy = [&](int seconds) {
    for (; seconds > 0; --seconds, site.world.run_for(1s)) {
      site.write("busy", blocks_between(4096, 4096 + kHotBlocks));
    }
  };
  // Visits that find nothing come ever more rarely.
  for (uint64_t block = 1; block <= 8; ++block) {
    for (const char* name : names) site.write(name, {block});
    keep_busy(20);
  }
  for (const char* name : names) site.write(name, blocks_between(0, 4096, 32), true);
  keep_busy(15);
  EXPECT_LT(stored_bytes(), (live + 2 * kHotBlocks * kBlockBytes) * 3 / 2);
}

// Each manager takes the others' dead blocks to be of average size.
TEST_P(UnevenBlocks, AreCleanedByEachOfSeveralManagers) {
  make_large([](uint64_t block) { return block % 32 == 0; });
  site.create("busy");
  uint64_t dead = 0;
  for (const char* name : {"a", "b", "c"}) {
    site.create(name);
    site.write(name, blocks_between(0, 4096));
    site.write(name, blocks_between(0, 4096, 32), true);
    dead += 4096 / 32 * kBlockBytes;
  }
  const uint64_t live = stored_bytes() - dead;
  for (const char* name : {"a", "b", "c"}) {
    const LayerSet mine{site.readers.at(name).layer, site.readers.at("busy").layer};
    site.start_cleaner(name, [mine](LayerId layer) { return mine.contains(layer); });
  }
  site.world.run_for(6s);  // A pool is not yet idle then.
  EXPECT_LT(stored_bytes(), live * 3 / 2);
}

TEST_P(UnevenBlocks, AreFoundDeadInAMapTooLargeToCountThem) {
  constexpr uint64_t kEnd = 140'000;
  make_large([](uint64_t block) { return block % 80 == 0 || block >= kEnd; });
  site.create("a");
  site.write("a", blocks_between(0, kEnd, 2));
  const uint64_t live = stored_bytes() - kEnd / 80 * kBlockBytes;
  site.start_cleaner();
  site.world.run_for(12s);
  site.create("busy");
  for (int i = 0; i < 12; ++i, site.world.run_for(1s)) {
    site.write("busy", blocks_between(kEnd, kEnd + kHotBlocks));
    if (i == 3) site.write("a", blocks_between(0, kEnd, 80), true);
  }
  EXPECT_LT(stored_bytes(), live * 16 / 10);
}

}  // namespace
}  // namespace millpond::cleaner
