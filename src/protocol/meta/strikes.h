// Holding back a disk that may be killing its hosts. A strike is a host that died soon after it
// took the disk from a dead one. The count is in the disk's entry in its owner's list.
#pragma once

#include <algorithm>

#include "protocol/meta/client.h"
#include "protocol/meta/keys.h"

namespace millpond::meta {

inline constexpr Duration kProbation = 10s;
inline constexpr Duration kLongestBackoff = 5min;  // before it is spread out

// Spread out by `chance`, so that the disks which only kept it company part from it.
inline Duration hold_after(uint32_t strikes, uint64_t chance) {
  constexpr uint32_t kFreeStrikes = 1;
  if (strikes <= kFreeStrikes) return 0s;
  const uint32_t doublings = std::min(strikes - kFreeStrikes - 1, 10U);
  const auto hold = std::min<Duration>(10s * (1 << doublings), kLongestBackoff);
  return hold + Duration(chance % hold.count());
}

// In place of list_as_owned, for a claim from a dead host.
inline void list_on_probation(Transaction& transaction, const pb::Disk& disk, uint32_t strikes,
                              int64_t unix_seconds) {
  pb::DiskRef owned;
  owned.set_disk(disk.id());
  owned.set_owner_session(disk.owner_session());
  owned.set_strikes(strikes);
  owned.set_taken_at(unix_seconds);
  transaction.put(owned_by(disk.owner()) / disk.id(), owned);
}

}  // namespace millpond::meta
