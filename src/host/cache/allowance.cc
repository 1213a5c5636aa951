#include "host/cache/allowance.h"

#include <bit>

#include "host/cache/rows.h"

namespace millpond::cache {

void Allowance::expect(map::BlockRange range) {
  for_each_row(range, [&](uint64_t row, uint64_t blocks) { unread_[row] |= blocks; });
}

bool Allowance::note_read(map::BlockRange range) {
  if (unread_.empty()) return false;
  const int64_t before = hundredths_;
  for_each_row(range, [&](uint64_t row, uint64_t blocks) {
    const auto found = unread_.find(row);
    if (found == unread_.end()) return;
    hundredths_ += terms_.for_a_use * std::popcount(found->second & blocks);
    found->second &= ~blocks;
    if (found->second == 0) unread_.erase(found);
  });
  return hundredths_ > before;
}

void Allowance::note_missed_chance(uint64_t blocks) {
  hundredths_ += terms_.for_a_miss * static_cast<int64_t>(blocks);
}

}  // namespace millpond::cache
