#include "storage/map/page.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "fixture.h"
#include "protocol/pool/recompressed.h"

namespace millpond::map {
namespace {

constexpr pool::Address kHome{{7, 1, 9}, 3, 20};

// Rows whose fields have anything from no bits to all of them.
Rows random_rows(uint64_t seed, uint8_t height) {
  std::mt19937_64 random(seed);
  const uint64_t scale = random() % 33;
  const auto number = [&] { return static_cast<uint32_t>(random() % (uint64_t{1} << scale)); };
  Rows rows;
  uint64_t block = random() % (kAllBlocks.end() / 2);
  for (size_t left = 1 + random() % 1500; left > 0; --left) {
    Extent extent{{block + number(), 1 + uint64_t{number()}}, std::nullopt};
    if (height > 0 || random() % 4 != 0) {
      extent.blocks.count = 1 + number() % 512;
      extent.address = {{~uint64_t{number()}, number(), number()}, number(), number() % 512};
    }
    rows.push_back(Row::of(extent));
    block = extent.blocks.end();
  }
  rows.resize(Page::fit(height, rows));
  return rows;
}

TEST(Page, ReadsBackWhatWasEncoded) {
  EXPECT_TRUE(rc::check([](uint64_t seed, bool branch) {
    const Rows rows = random_rows(seed, branch);
    const std::vector<uint8_t> bytes = Page::encode(branch, rows);
    RC_ASSERT(bytes.size() <= kBlockBytes);
    const Page page(bytes, std::nullopt);
    RC_ASSERT(page.size() == rows.size());
    RC_ASSERT(page.summary() == summarize(rows));
    for (size_t i = 0; i < rows.size(); ++i) {
      RC_ASSERT(page.row(i) == rows[i]);
      RC_ASSERT(page.overlapping({rows[i].extent.blocks.end() - 1, 1}) == std::pair(i, i + 1));
    }
  }));
}

TEST(Page, AChildInItsOwnSegmentIsFoundThere) {
  const Rows rows{{{{10, 5}, pool::Address{.slot = 4}}, 2, 2}};
  const std::vector<uint8_t> bytes = Page::encode(1, rows);
  EXPECT_EQ(Page(bytes, kHome).extent(0).address, (pool::Address{kHome.segment, kHome.group, 4}));
  EXPECT_EQ(code_of([&] { Page(bytes, std::nullopt); }), Code::kDamaged);
}

TEST(Page, TheStoredFormatIsFixed) {
  const Rows rows{Row::of({{300, 2}, pool::Address{{7, 1, 9}, 3, 20}}), Row::of({{305, 1}, {}})};
  const std::vector<uint8_t> expected{1, 0,    2, 0, 1, 0,        // version, height, rows, layers
                                      7, 0,    0, 0, 0, 0, 0, 0,  // the layer
                                      3, 0xac, 2, 1, 1, 1, 0,     // first, count, layer
                                      0, 1,    0, 9, 0, 3, 0, 20, 0, 0, 0, 0, 0b01101000, 0b01};
  EXPECT_EQ(Page::encode(0, rows), expected);
}

TEST(Page, TheMarkOfRecompressionTakesOneBitOfALeafsRow) {
  Rows rows;
  for (uint32_t i = 0; i < 800; ++i) rows.push_back(Row::of({{i, 1}, pool::Address{{7, 1, i}}}));
  const size_t unmarked = Page::encode(0, rows).size();
  rows[5].extent.address->segment.counter |= pool::kRecompressed;
  const std::vector<uint8_t> bytes = Page::encode(0, rows);
  EXPECT_EQ(bytes.size(), unmarked + rows.size() / 8);
  for (const size_t row : {4, 5}) EXPECT_EQ(Page(bytes, kHome).row(row), rows[row]);
}

TEST(Page, RefusesEveryTruncationAndALaterVersion) {
  std::vector<uint8_t> bytes = Page::encode(0, random_rows(5, 0));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_EQ(code_of([&] { Page(ByteSpan(bytes).first(size), kHome); }), Code::kDamaged);
  }
  ++bytes[0];
  EXPECT_EQ(code_of([&] { Page(bytes, kHome); }), Code::kDamaged);
}

TEST(Page, DamageIsRefusedOrLeavesAValidPage) {
  std::mt19937_64 random(1);
  int refused = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    std::vector<uint8_t> bytes = Page::encode(seed % 2, random_rows(seed, seed % 2));
    bytes[random() % (seed % 3 == 0 ? bytes.size() : std::min<size_t>(bytes.size(), 64))] =
        random();
    const auto code = code_of([&] {
      const Page page(bytes, kHome);
      for (size_t i = 1; i < page.size(); ++i) {
        ASSERT_LE(page.extent(i - 1).blocks.end(), page.extent(i).blocks.first);
      }
    });
    refused += code == Code::kDamaged;
  }
  EXPECT_GT(refused, 100);
}

}  // namespace
}  // namespace millpond::map
