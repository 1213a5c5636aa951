// What the cluster's records and the nodes' reports say about the pool's copies. Pure functions, so
// every manager gives the same answer.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"

namespace millpond::repair {

// The last report of each node's pool, kept while the node is down.
using Reports = std::map<NodeId, pb::PoolReport>;
// Bytes of each pool.
using Promised = std::map<NodeId, uint64_t>;

struct Deficit {
  enum class Kind : uint8_t {
    kMaintenance,
    kAbsent,
    kRebuilding,
    kHomeless,
    kBadBlocks,
    kOrphaned
  };

  Kind kind;
  std::string text;  // what is wrong and what comes next, in a sentence or two

  auto operator<=>(const Deficit&) const = default;
};

struct Assessment {
  bool whole = true;            // every group has all its copies, and there are groups
  bool available = true;        // every group that holds data has a copy within reach
  uint64_t degraded_bytes = 0;  // of the copies that are missing, away or not yet compared
  std::vector<Deficit> problems;
  // While it is whole: see shortfalls.h.
  std::map<NodeId, uint64_t> shortfalls;
  bool splitting = false;  // groups that are too large may be their cause, and are being split
};

Assessment assess(const pb::ClusterView& view, const Reports& reports);

// What still depends on one node. It is drained once `groups` is zero.
struct Holdings {
  uint32_t groups = 0;
  uint64_t bytes = 0;
  uint32_t sole_groups = 0;  // of which no node that is up is known to have another whole copy
  std::string obstacle;      // why its groups cannot all move elsewhere, if they cannot
};

Holdings holdings_of(NodeId node, const pb::ClusterView& view, const Reports& reports);

// Why `nodes` must not stop, given those that are down or out for maintenance. Empty if they may.
std::string obstacle_to_stopping(const std::set<std::string>& nodes, const pb::ClusterView& view,
                                 const Reports& reports = {});

}  // namespace millpond::repair
