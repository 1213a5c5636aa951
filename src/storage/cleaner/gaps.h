// What emptying a segment does to the room while a node of its group takes no writes. Its copy
// there frees nothing that can be used, and yet the survivors take all their copies elsewhere.
#pragma once

#include <map>

#include "protocol/cluster/cluster.pb.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {

class Gaps {
 public:
  // `share` is this manager's part of all the cleaning. `headroom` is from Headroom::of_each_node.
  Gaps(const pb::ClusterView& view, const std::map<NodeId, uint64_t>& headroom, double share);

  // Leaves only candidates that can all be emptied without taking room for good, from the pool or
  // from the reserve of any one node. The exception is a group that has to move, and does not fit
  // anywhere with its garbage: that comes before guests' new data, and is paid from their room.
  void drop_costly(std::vector<Holding>& holdings, double most_use) const;

 private:
  struct Gap {
    double freeing = 0;    // the share of its copies that are on takers
    double most_live = 0;  // blocks that other nodes than its own can take for now
    bool must_move = true;
  };

  std::map<GroupId, Gap> gaps_;
  double allowance_ = 0;  // in blocks
};

}  // namespace millpond::cleaner
