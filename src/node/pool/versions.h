// The versions under which a pool may take straight segments, on the pool's thread.
//
// A commit compares the version of its segments' group, so one that repair may have missed is never
// used. A straight segment is acknowledged with no commit, and the node makes that comparison in
// its place: against the group's record as it was after the last inventory that the node gave for
// it.
#pragma once

#include <map>

#include "protocol/meta/client.h"
#include "runtime/io/sync.h"

namespace millpond::poolstore {

class Versions {
 public:
  explicit Versions(meta::Client meta) : meta_(meta) {}

  // Before an inventory from which a group may be copied.
  void forget(GroupId group);
  // Throws kStale unless the group is open at `version`. That holds until the caller next suspends.
  Task<> confirm(GroupId group, uint32_t version);

 private:
  struct Known {
    std::optional<pb::Group> record;
    uint64_t inventories = 0;
    Semaphore reading{1};
  };

  meta::Client meta_;
  std::map<GroupId, Known> known_;
};

}  // namespace millpond::poolstore
