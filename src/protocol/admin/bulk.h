// Commands for many disks at once. Call them through admin::Client. Each outcome is named
// DISK@SNAPSHOT, and one disk's failure stops no other.
#pragma once

#include "protocol/admin/bulk.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Takes a snapshot of each disk, each at its own instant. A disk that has one of that name keeps
// it. That fails with kExists, or with `skip_existing` succeeds with a warning.
inline constexpr rpc::Method<pb::EachDiskRequest, pb::Outcomes> kSnapshotEach{0x0a40};
// Removes the snapshot of that name from each disk. Disks that have none have no outcome.
inline constexpr rpc::Method<pb::EachDiskRequest, pb::Outcomes> kRemoveFromEach{0x0a41};

}  // namespace millpond::admin
