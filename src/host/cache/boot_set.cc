#include "host/cache/boot_set.h"

#include <bit>

#include "host/cache/rows.h"

namespace millpond::cache {

void Trail::add(map::BlockRange range) {
  add(range, [](map::BlockRange /*known*/) {});
}

void Trail::add(map::BlockRange range, absl::FunctionRef<void(map::BlockRange)> known) {
  for (uint64_t block = range.first; block < range.end();) {
    Row& row = rows_[block / kRowBlocks];
    const uint64_t at = block % kRowBlocks;
    const uint64_t rest = row.blocks >> at;
    const bool had = (rest & 1) != 0;
    const uint64_t alike = had ? std::countr_one(rest) : std::countr_zero(rest);
    const map::BlockRange part{block, std::min({alike, kRowBlocks - at, range.end() - block})};
    if (had) {
      known(part);
    } else {
      row.blocks |= bits(at, part.count);
      append(part);
      const auto last = static_cast<uint32_t>(ranges_.size() - 1);
      if (row.ranges.empty() || row.ranges.back() != last) row.ranges.push_back(last);
    }
    block = part.end();
  }
}

void Trail::append(map::BlockRange range) {
  blocks_ += range.count;
  if (ranges_.size() > sealed_ && ranges_.back().end() == range.first &&
      ranges_.back().count + range.count <= kLongestRange) {
    ranges_.back().count += range.count;
  } else {
    ranges_.push_back(range);
  }
}

std::optional<uint32_t> Trail::place_of(uint64_t block) const {
  const auto row = rows_.find(block / kRowBlocks);
  if (row == rows_.end()) return {};
  for (const uint32_t index : row->second.ranges) {
    if (ranges_[index].first <= block && block < ranges_[index].end()) return index;
  }
  return {};
}

pb::BootPart encode_part(std::span<const map::BlockRange> ranges) {
  pb::BootPart part;
  for (const auto& [first, count] : ranges) {
    part.add_ranges(first);
    part.add_ranges(count);
  }
  return part;
}

void BootSet::count(const pb::BootPart& part, bool believed) {
  for (int i = 0; i + 1 < part.ranges_size(); i += 2) {
    const map::BlockRange range{part.ranges(i), part.ranges(i + 1)};
    if (range.count > Trail::kLongestRange || range.first >= map::kAllBlocks.end() / 2) continue;
    seen_.add(range, [&](map::BlockRange agreed) { members_.add(agreed); });
    if (believed) members_.add(range);
  }
  members_.seal();
}

void BootSet::add(map::BlockRange range) {
  members_.add(range);
  members_.seal();
}

}  // namespace millpond::cache
