// Nodes that readers do not ask, though their drives may still have a group's segments.
#pragma once

#include <set>

#include "protocol/cluster/directory.h"

namespace millpond::pool {

// Its members that have been removed or replaced, and its unheard nodes.
inline std::set<NodeId> absent_keepers(const pb::Group& group,
                                       const cluster::Directory& directory) {
  std::set<NodeId> absent(group.unheard().begin(), group.unheard().end());
  for (const NodeId member : group.nodes()) {
    if (directory.node(member) == nullptr) absent.insert(member);
  }
  return absent;
}

}  // namespace millpond::pool
