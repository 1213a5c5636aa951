// The newest record of each group that one thread knows: the directory's, unless a later one has
// been read from the metadata store.
#pragma once

#include <map>

#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "runtime/io/task_group.h"

namespace millpond::pool {

class GroupRecords {
 public:
  GroupRecords(cluster::Directory& directory, meta::Client meta)
      : directory_(directory), meta_(meta), tasks_(meta.env) {}

  // Valid until the caller next suspends.
  const pb::GroupView* find(GroupId id) const;

  // Returns once find() is at least as new as the store was at the time of the call. Callers share
  // reads, and wait while the store is unavailable.
  Task<> refresh(GroupId id);

 private:
  struct Fetched {
    std::optional<pb::GroupView> view;
    uint64_t wanted = 0;  // counts of reads
    uint64_t started = 0;
    uint64_t finished = 0;
    Condition progress;
  };

  Task<> fetch(GroupId id, Fetched& fetched);

  cluster::Directory& directory_;
  meta::Client meta_;
  std::map<GroupId, Fetched> fetched_;
  TaskGroup tasks_;
};

}  // namespace millpond::pool
