#include "host/cache/own_set.h"

#include <algorithm>

namespace millpond::cache {
namespace {

static_assert(Trail::kLongestRange <= map::BootRange::kMostBlocks);

// If memory has lost one range, it has probably lost those that came with it.
constexpr size_t kRangesFetchedAgain = 64;
constexpr uint8_t kGreatestAge = 4;
// A boot that read under this fraction of the list says nothing about the rest.
constexpr uint64_t kBriefShare = 8;
// So that a backup, which looks like a long boot, leaves room for what real ones read.
constexpr size_t kMostRangesOfOneBoot = map::kMostBootListRanges / 4 * 3;

}  // namespace

OwnSet::OwnSet(Trail list, std::span<const uint32_t> own) : list_(std::move(list)), before_{0} {
  CHECK(own.size() == list_.ranges().size());
  for (uint32_t place = 0; place < own.size(); ++place) {
    before_.push_back(before_.back() + own[place]);
    if (own[place] > 0) unfetched_.insert(unfetched_.end(), place);
  }
}

void OwnSet::note_read(map::BlockRange range) {
  if (!unfetched_.empty()) place_ = list_.place_of(range.first).value_or(place_);
}

bool OwnSet::note_miss(map::BlockRange range) {
  const std::optional<uint32_t> place = list_.place_of(range.first);
  if (!place || !list_.place_of(range.end() - 1)) return false;
  place_ = *place;
  if (own_at(place_) == 0 || taken_ >= 2 * uint64_t{before_.back()}) return true;
  const size_t end = std::min(place_ + kRangesFetchedAgain, list_.ranges().size());
  for (uint32_t later = place_; later < end; ++later) {
    if (own_at(later) > 0) unfetched_.insert(later);
  }
  return true;
}

uint32_t OwnSet::next() const {
  const auto found = unfetched_.lower_bound(place_);
  return *(found == unfetched_.end() ? unfetched_.begin() : found);
}

std::optional<uint64_t> OwnSet::lead() const {
  if (unfetched_.empty()) return std::nullopt;
  return (uint64_t{before_.back()} + before_[next()] - before_[place_]) % before_.back();
}

std::vector<map::BlockRange> OwnSet::take(uint64_t blocks) {
  std::vector<map::BlockRange> ranges;
  for (const uint64_t end = taken_ + blocks; taken_ < end && !unfetched_.empty();) {
    const uint32_t place = next();
    unfetched_.erase(place);
    ranges.push_back(list_.ranges()[place]);
    taken_ += own_at(place);
  }
  return ranges;
}

map::BootList next_boot_list(const Trail& boot, const map::BootList& earlier) {
  Trail all;
  map::BootList list;
  const auto add = [&](map::BlockRange range, int age) {
    all.add(range);
    all.seal();
    while (list.size() < std::min(all.ranges().size(), map::kMostBootListRanges)) {
      list.push_back({all.ranges()[list.size()], static_cast<uint8_t>(age)});
    }
  };
  const std::span ranges(boot.ranges());
  for (const map::BlockRange range : ranges.first(std::min(ranges.size(), kMostRangesOfOneBoot))) {
    add(range, 0);
  }
  uint64_t earlier_blocks = 0;
  for (const map::BootRange& range : earlier) earlier_blocks += range.blocks.count;
  const int older = boot.blocks() * kBriefShare < earlier_blocks ? 0 : 1;
  for (const auto& [range, age] : earlier) {
    if (age + older <= kGreatestAge) add(range, age + older);
  }
  return list;
}

}  // namespace millpond::cache
