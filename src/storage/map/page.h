// A page of a map: a sorted table of bit-packed columns, searched as it is stored. It never
// changes. docs/dev/formats/map.md describes the format.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "storage/map/extent.h"
#include "storage/map/page_cache.h"

namespace millpond::map {

// In a leaf, one extent. In a branch, a page below: the range from its first block to its last,
// its address, and the totals of its leaves.
struct Row {
  Extent extent;
  uint64_t extents = 0;
  uint64_t data_blocks = 0;

  static Row of(const Extent& extent) {
    return {extent, 1, extent.address ? extent.blocks.count : 0};
  }
  bool operator==(const Row&) const = default;
};

using Rows = std::vector<Row>;

// The range and totals of `rows`, of which there is at least one. It has no address.
Row summarize(std::span<const Row> rows);

class Page : public Cached {
 public:
  static constexpr size_t kMaxRows = 1024;
  static constexpr uint8_t kMaxHeight = 8;
  static constexpr size_t kColumns = 9;

  // How many rows from the front of `rows` fit in one block.
  static size_t fit(uint8_t height, std::span<const Row> rows);
  // Leaves have height zero. In a branch, an address in layer zero stands for that slot of the
  // segment that will hold this page, so that a whole tree can be written at once.
  static std::vector<uint8_t> encode(uint8_t height, std::span<const Row> rows);

  // Parses the page at the front of `bytes`, which lies at `home` if it is in the pool. Throws
  // kDamaged.
  Page(ByteSpan bytes, std::optional<pool::Address> home);

  ByteSpan encoded() const { return {bytes_.data(), bytes_.size() - kSlack}; }
  size_t memory_bytes() const override { return sizeof(Page) + bytes_.capacity(); }

  uint8_t height() const { return height_; }
  size_t size() const { return rows_; }
  const Row& summary() const { return summary_; }
  Extent extent(size_t row) const;
  Row row(size_t row) const;

  // The rows that overlap `range` are those from `first` up to `second`.
  std::pair<size_t, size_t> overlapping(BlockRange range) const;

 private:
  // Lets any field be fetched with one 8-byte load.
  static constexpr size_t kSlack = 8;

  struct Column {
    uint64_t base = 0;
    uint32_t first_bit = 0;
    uint8_t width = 0;
  };

  uint64_t field(size_t column, size_t row) const;
  BlockRange range(size_t row) const;
  void check_row(size_t row) const;

  std::vector<uint8_t> bytes_;
  uint16_t rows_ = 0;
  uint16_t layers_ = 0;
  uint8_t height_ = 0;
  std::array<Column, kColumns> columns_;
  Row summary_;  // its address is the page's own
};

using PageRef = std::shared_ptr<const Page>;

// The rows of `pages` that overlap `range`, unclipped.
Rows rows_within(std::span<const PageRef> pages, BlockRange range);

}  // namespace millpond::map
