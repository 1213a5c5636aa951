#include "host/cache/boot_set.h"

#include <bit>

namespace millpond::cache {
namespace {

constexpr uint64_t kRowBlocks = 64;

uint64_t bits(uint64_t first, uint64_t count) {
  return (count == kRowBlocks ? ~uint64_t{0} : (uint64_t{1} << count) - 1) << first;
}

}  // namespace

void Trail::add(map::BlockRange range) {
  add(range, [](map::BlockRange /*known*/) {});
}

void Trail::add(map::BlockRange range, absl::FunctionRef<void(map::BlockRange)> known) {
  for (uint64_t block = range.first; block < range.end();) {
    const auto [entry, is_new] = rows_.try_emplace(block / kRowBlocks);
    Row& row = entry->second;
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
      if (is_new) row.first_range = ranges_.size() - 1;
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
  if (row == rows_.end() || (row->second.blocks & bits(block % kRowBlocks, 1)) == 0) return {};
  return row->second.first_range;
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
