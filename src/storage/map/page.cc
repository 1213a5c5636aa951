#include "storage/map/page.h"

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/io/coded_stream.h>

#include <bit>

#include "protocol/pool/recompressed.h"

namespace millpond::map {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr uint8_t kVersion = 1;
constexpr uint8_t kMaxWidth = 56;
constexpr size_t kMaxVarintBytes = 8;  // of a value of kMaxWidth bits

struct Header {
  uint8_t version;
  uint8_t height;
  uint16_t rows;
  uint16_t layers;
};
static_assert(sizeof(Header) == 6);

enum Field : uint8_t { kFirst, kCount, kLayer, kTerm, kCounter, kGroup, kSlot, kExtents, kData };
static_assert(kData + 1 == Page::kColumns);
// A leaf has no use for this column, and there the mark takes one bit. It would widen every
// counter.
constexpr Field kIsRecompressed = kExtents;

// Gathers what the size of a page depends on: its layers, and the spread of each column.
class Layout {
 public:
  // A field that means nothing in its row is left out of its column's spread.
  static constexpr uint64_t kUnused = UINT64_MAX;
  using Fields = std::array<uint64_t, Page::kColumns>;

  explicit Layout(uint8_t height) : height_(height) { least_.fill(kUnused); }

  Fields add(const Row& row) {
    Fields fields;
    fields.fill(kUnused);
    fields[kFirst] = row.extent.blocks.first;
    fields[kCount] = row.extent.blocks.count;
    fields[kLayer] = 0;
    if (const std::optional<pool::Address>& address = row.extent.address) {
      fields[kSlot] = address->slot;
      if (address->segment.layer != 0) {
        fields[kLayer] = number(address->segment.layer);
        fields[kTerm] = address->segment.term;
        fields[kCounter] = address->segment.counter;
        fields[kGroup] = address->group;
        if (height_ == 0) {
          fields[kCounter] = pool::writer_counter(address->segment);
          fields[kIsRecompressed] = pool::is_recompressed(address->segment) ? 1 : 0;
        }
      }
    }
    if (height_ > 0) {
      fields[kExtents] = row.extents;
      fields[kData] = row.data_blocks;
    }
    for (size_t column = 0; column < Page::kColumns; ++column) {
      if (fields[column] == kUnused) continue;
      least_[column] = std::min(least_[column], fields[column]);
      most_[column] = std::max(most_[column], fields[column]);
    }
    ++rows_;
    return fields;
  }

  const std::vector<LayerId>& layers() const { return layers_; }
  uint64_t base(size_t column) const { return std::min(least_[column], most_[column]); }
  uint8_t width(size_t column) const { return std::bit_width(most_[column] - base(column)); }

  size_t most_bytes() const {
    size_t row_bits = 0;
    for (size_t column = 0; column < Page::kColumns; ++column) row_bits += width(column);
    return sizeof(Header) + layers_.size() * sizeof(LayerId) +
           Page::kColumns * (1 + kMaxVarintBytes) + ceil_div(rows_ * row_bits, 8);
  }

 private:
  uint64_t number(LayerId layer) {
    if (!layers_.empty() && layers_.back() == layer) return layers_.size();
    const auto [entry, added] = numbers_.try_emplace(layer, layers_.size() + 1);
    if (added) layers_.push_back(layer);
    return entry->second;
  }

  uint8_t height_;
  size_t rows_ = 0;
  Fields least_;
  Fields most_{};
  std::vector<LayerId> layers_;
  absl::flat_hash_map<LayerId, uint64_t> numbers_;
};

void require(bool condition, std::string_view what) {
  if (!condition) throw Error(Code::kDamaged, "a page of a map has {}", what);
}

uint64_t word_at(const uint8_t* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

}  // namespace

Row summarize(std::span<const Row> rows) {
  const uint64_t first = rows.front().extent.blocks.first;
  Row summary{.extent = {.blocks = {first, rows.back().extent.blocks.end() - first}}};
  for (const Row& row : rows) {
    summary.extents += row.extents;
    summary.data_blocks += row.data_blocks;
  }
  return summary;
}

size_t Page::fit(uint8_t height, std::span<const Row> rows) {
  Layout layout(height);
  size_t count = 0;
  for (; count < std::min(rows.size(), kMaxRows); ++count) {
    layout.add(rows[count]);
    if (layout.most_bytes() > kBlockBytes) break;
  }
  return count;
}

std::vector<uint8_t> Page::encode(uint8_t height, std::span<const Row> rows) {
  CHECK(!rows.empty() && rows.size() <= kMaxRows && height <= kMaxHeight);
  Layout layout(height);
  std::vector<Layout::Fields> table;
  table.reserve(rows.size());
  for (const Row& row : rows) table.push_back(layout.add(row));
  CHECK(layout.most_bytes() <= kBlockBytes);

  std::vector<uint8_t> bytes(layout.most_bytes() + kSlack);
  const Header header{kVersion, height, static_cast<uint16_t>(rows.size()),
                      static_cast<uint16_t>(layout.layers().size())};
  uint8_t* at = std::ranges::copy(bytes_of(header), bytes.data()).out;
  for (const LayerId& layer : layout.layers()) at = std::ranges::copy(bytes_of(layer), at).out;
  for (size_t column = 0; column < kColumns; ++column) {
    *at++ = layout.width(column);
    at = CodedOutputStream::WriteVarint64ToArray(layout.base(column), at);
  }

  size_t bit = 8 * (at - bytes.data());
  for (size_t column = 0; column < kColumns; ++column) {
    const uint64_t base = layout.base(column);
    const uint8_t width = layout.width(column);
    for (size_t row = 0; width > 0 && row < table.size(); ++row, bit += width) {
      if (table[row][column] == Layout::kUnused) continue;
      const uint64_t word = word_at(&bytes[bit / 8]) | (table[row][column] - base) << (bit % 8);
      std::memcpy(&bytes[bit / 8], &word, sizeof word);
    }
  }
  bytes.resize(ceil_div(bit, 8));
  return bytes;
}

Page::Page(ByteSpan bytes, std::optional<pool::Address> home) {
  bytes = bytes.first(std::min(bytes.size(), kBlockBytes));
  const auto header = load<Header>(bytes);
  require(header.version == kVersion, "an unknown version");
  require(header.height <= kMaxHeight && header.rows > 0 && header.rows <= kMaxRows &&
              header.layers <= header.rows,
          "an impossible header");
  height_ = header.height;
  rows_ = header.rows;
  layers_ = header.layers;

  CodedInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  require(input.Skip(static_cast<int>(sizeof header + layers_ * sizeof(LayerId))), "no columns");
  for (Column& column : columns_) {
    require(input.ReadRaw(&column.width, 1) && input.ReadVarint64(&column.base) &&
                column.width <= kMaxWidth && std::bit_width(column.base) <= kMaxWidth,
            "a bad column");
  }
  uint32_t bit = 8 * input.CurrentPosition();
  for (Column& column : columns_) {
    column.first_bit = bit;
    bit += rows_ * column.width;
  }
  const size_t length = ceil_div(bit, 8);
  require(length <= bytes.size(), "rows past its end");
  bytes_.resize(length + kSlack);
  std::copy_n(bytes.begin(), length, bytes_.begin());

  summary_.extent.address = home;
  for (size_t i = 0; i < rows_; ++i) {
    check_row(i);
    const Row checked = row(i);
    summary_.extents += checked.extents;
    summary_.data_blocks += checked.data_blocks;
  }
  summary_.extent.blocks = {range(0).first, range(rows_ - 1).end() - range(0).first};
}

void Page::check_row(size_t row) const {
  const BlockRange blocks = range(row);
  require(blocks.count > 0 && blocks.end() <= kAllBlocks.end(), "an impossible range");
  require(row == 0 || range(row - 1).end() <= blocks.first, "rows out of order");

  const uint64_t layer = field(kLayer, row);
  require(layer <= layers_, "an unknown layer");
  if (layer > 0) {
    require(word_at(&bytes_[sizeof(Header) + (layer - 1) * sizeof(LayerId)]) != 0 &&
                (field(kTerm, row) | field(kCounter, row) | field(kGroup, row)) <= UINT32_MAX,
            "an impossible segment");
  }
  if (height_ == 0) {
    require(layer == 0 || field(kSlot, row) + blocks.count <= pool::kMaxSegmentBlocks,
            "an extent past the end of its segment");
    return;
  }
  require(field(kSlot, row) < pool::kMaxSegmentBlocks && (layer > 0 || summary_.extent.address),
          "an impossible child");
  const uint64_t extents = field(kExtents, row);
  require(extents > 0 && extents <= blocks.count && field(kData, row) <= blocks.count,
          "impossible totals");
}

uint64_t Page::field(size_t column, size_t row) const {
  const Column& layout = columns_[column];
  const size_t bit = layout.first_bit + row * layout.width;
  const uint64_t mask = (uint64_t{1} << layout.width) - 1;
  return layout.base + (word_at(&bytes_[bit / 8]) >> (bit % 8) & mask);
}

BlockRange Page::range(size_t row) const { return {field(kFirst, row), field(kCount, row)}; }

Extent Page::extent(size_t row) const {
  const uint64_t layer = field(kLayer, row);
  if (layer == 0 && height_ == 0) return {range(row), std::nullopt};
  const auto narrow = [&](Field column) { return static_cast<uint32_t>(field(column, row)); };
  if (layer == 0) {
    const pool::Address& home = *summary_.extent.address;
    return {range(row), pool::Address{home.segment, home.group, narrow(kSlot)}};
  }
  pool::SegmentId segment{word_at(&bytes_[sizeof(Header) + (layer - 1) * sizeof(LayerId)]),
                          narrow(kTerm), narrow(kCounter)};
  if (height_ == 0 && field(kIsRecompressed, row) != 0) segment.counter |= pool::kRecompressed;
  return {range(row), pool::Address{segment, narrow(kGroup), narrow(kSlot)}};
}

Row Page::row(size_t row) const {
  if (height_ == 0) return Row::of(extent(row));
  return {extent(row), field(kExtents, row), field(kData, row)};
}

std::pair<size_t, size_t> Page::overlapping(BlockRange range) const {
  // In a large map this page is seldom in the processor's cache, and each step of the search would
  // wait for memory in turn. Fetching the first two columns at once overlaps those waits.
  for (size_t at = columns_[kFirst].first_bit / 8; at < columns_[kLayer].first_bit / 8; at += 64) {
    __builtin_prefetch(&bytes_[at]);
  }
  // Finds the last row that starts at or before the range, with no branch to mispredict.
  size_t first = 0;
  for (size_t left = rows_; left > 1; left -= left / 2) {
    const size_t middle = first + left / 2;
    first = field(kFirst, middle) <= range.first ? middle : first;
  }
  if (this->range(first).end() <= range.first) ++first;
  size_t end = first;
  while (end < rows_ && intersect(this->range(end), range).count > 0) ++end;
  return {first, end};
}

Rows rows_within(std::span<const PageRef> pages, BlockRange range) {
  Rows rows;
  for (const PageRef& page : pages) {
    const auto [first, end] = page->overlapping(range);
    for (size_t i = first; i < end; ++i) rows.push_back(page->row(i));
  }
  return rows;
}

}  // namespace millpond::map
