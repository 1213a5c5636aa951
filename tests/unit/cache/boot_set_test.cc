#include "host/cache/boot_set.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace millpond::cache {
namespace {

using map::BlockRange;
using testing::ElementsAre;

pb::BootPart part(std::vector<BlockRange> ranges) { return encode_part(ranges); }

TEST(Trail, ListsEachBlockOnceInOrderOfItsFirstRead) {
  std::mt19937 random(1);
  Trail trail;
  std::set<uint64_t> seen;
  std::vector<uint64_t> expected;
  for (int i = 0; i < 2000; ++i) {
    const BlockRange range{random() % 50'000, 1 + random() % (i % 10 == 0 ? 300 : 8)};
    trail.add(range);
    for (uint64_t block = range.first; block < range.end(); ++block) {
      if (seen.insert(block).second) expected.push_back(block);
    }
  }
  std::vector<uint64_t> listed;
  for (const BlockRange range : trail.ranges()) {
    ASSERT_LE(range.count, Trail::kLongestRange);
    for (uint64_t block = range.first; block < range.end(); ++block) listed.push_back(block);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_EQ(trail.blocks(), expected.size());
  for (uint64_t block = 0; block < 51'000; ++block) {
    ASSERT_EQ(trail.place_of(block).has_value(), seen.contains(block));
  }
}

TEST(BootSet, HoldsWhatTwoBootsReadInAnyOrder) {
  BootSet set;
  set.count(part({{0, 8}, {100, 8}, {200, 8}}), false);
  set.count(part({{204, 8}, {300, 8}, {0, 8}}), false);
  EXPECT_THAT(set.members().ranges(), ElementsAre(BlockRange{204, 4}, BlockRange{0, 8}));
  set.count(part({{0, 8}, {300, 2}}), false);
  EXPECT_EQ(set.members().blocks(), 14);
}

TEST(BootSet, BelievesABootThatIsAlone) {
  BootSet set;
  set.count(part({{0, 8}, {100, 8}}), true);
  EXPECT_EQ(set.members().blocks(), 16);
}

TEST(BootSet, LeavesOutRangesThatMakeNoSense) {
  BootSet set;
  pb::BootPart odd = part({{0, UINT64_MAX}, {UINT64_MAX, 2}, {5, 0}, {7, 1}});
  odd.add_ranges(9);
  set.count(odd, true);
  EXPECT_THAT(set.members().ranges(), ElementsAre(BlockRange{7, 1}));
}

}  // namespace
}  // namespace millpond::cache
