// A manager's copy of the records that describe the cluster itself: its nodes, hosts and groups,
// and the assignment of logs.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "manager/store/watched_store.h"
#include "protocol/meta/client.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

// Null if the host has been dealt none.
const pb::Hand* hand_in(const pb::Assignment& assignment, const std::string& host);

// Their changes are read when some manager commits one, and every few seconds in case word of one
// was lost. While etcd is down the last copy stays.
class Roster {
 public:
  struct Records {
    Revision revision = 0;  // at which they were read; zero before the first time
    uint32_t leap = 0;      // that this revision follows
    uint64_t edition = 0;   // rises when any of them may have changed
    pb::Cluster cluster;
    std::vector<pb::Node> nodes;  // by name
    std::map<std::string, pb::Host> hosts;
    std::vector<meta::Versioned<pb::Group>> groups;
    meta::Versioned<pb::Assignment> assignment;
  };

  Roster(Env& env, WatchedStore& store);

  // References into them last until the caller next suspends.
  const Records& records() const { return records_; }
  const pb::Host* host(const std::string& name) const;
  Revision lately() const { return store_.lately(); }
  Condition& changed() { return changed_; }

  // Has the records read again, unless they are from `revision` or later. Zero always does.
  void want(Revision revision);
  // Returns once they have been read after this call began. Throws kUnavailable after `limit`.
  Task<> refresh(Duration limit);

 private:
  Task<> inspect_store();
  Task<> follow();
  Task<> load();
  Task<> read_all(meta::Reader& reader, pb::Cluster cluster);
  Task<bool> read_changes(meta::Reader& reader);

  Env& env_;
  WatchedStore& store_;
  Records records_;
  Revision cluster_revision_ = 0;
  uint64_t loads_begun_ = 0;
  uint64_t last_loaded_ = 0;
  bool wanted_ = true;
  Condition wake_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
