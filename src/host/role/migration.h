// What a disk's record says about its migration. host/role/visit.h describes how one goes.
#pragma once

#include "protocol/meta/records.pb.h"
#include "runtime/base/error.h"

namespace millpond::host {

inline bool is_pending(const pb::Disk& disk, uint64_t migration) {
  return disk.migration().id() == migration && !disk.migration().to().empty();
}

inline Error migration_over(const pb::Disk& disk) {
  return {Code::kBusy, "the migration of disk {} has been cancelled, or is over", disk.name()};
}

}  // namespace millpond::host
