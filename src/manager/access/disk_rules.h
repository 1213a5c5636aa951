// What a host may commit for a disk: its record, and with that its layers and a new snapshot.
#pragma once

#include "manager/access/changes.h"

namespace millpond::access {

struct DiskChange {
  pb::Disk before;
  pb::Disk after;
  std::optional<pb::Layer> filling{};  // as the commit leaves it, if it puts it
};

// Throws kNotGiven, or as rpc::forbid.
Task<DiskChange> check_disk(Changes& changes, meta::Key<pb::Disk> key);

}  // namespace millpond::access
