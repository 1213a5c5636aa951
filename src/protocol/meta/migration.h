// What a disk's record says about its migration. host/role/visit.h describes how one goes.
#pragma once

#include "protocol/meta/holds.h"
#include "runtime/base/error.h"

namespace millpond::meta {

// How long a destination has to open the disk. Once it has, it may take any time.
inline constexpr int64_t kLeaveSeconds = 120;

inline bool is_pending(const pb::Disk& disk, uint64_t migration) {
  return disk.migration().id() == migration && !disk.migration().to().empty();
}

inline bool is_visited(const pb::Disk& disk) {
  const pb::Hold* visitor = find_hold(disk, disk.migration().client());
  return visitor != nullptr && visitor->state() == pb::Hold::VISITING &&
         is_pending(disk, visitor->migration());
}

// Whether a client on the destination may still use the leave, at the Unix time `now`.
inline bool has_leave(const pb::Disk& disk, int64_t now) {
  const pb::Migration& leave = disk.migration();
  return !leave.to().empty() && (leave.lapses() == 0 || now < leave.lapses() || is_visited(disk));
}

// Whether the clients that came under `migration` may read the disk.
inline bool admits(const pb::Disk& disk, uint64_t migration) {
  return is_pending(disk, migration) ||
         std::ranges::any_of(disk.holds(), [&](const pb::Hold& hold) {
           return hold.migration() == migration && hold.state() == pb::Hold::HELD;
         });
}

inline Error migration_over(const pb::Disk& disk) {
  return {Code::kBusy, "the migration of disk {} has been cancelled, or is over", disk.name()};
}

}  // namespace millpond::meta
