#include "node/log/counts.h"

#include <algorithm>

namespace millpond::logstore {

uint64_t Counts::of(uint64_t boot) const {
  const auto* const found = std::ranges::find(counts_, boot, &Count::boot);
  return found == counts_.end() ? 0 : found->count;
}

void Counts::raise(uint64_t boot, uint64_t count) {
  if (count <= of(boot)) return;
  auto* const place = std::ranges::find(counts_.begin(), counts_.end() - 1, boot, &Count::boot);
  *place = {boot, count};
  std::rotate(counts_.begin(), place, place + 1);
}

}  // namespace millpond::logstore
