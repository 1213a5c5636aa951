// Keeps groups small. A move takes a whole group, so a lost node's copies fit into the other nodes,
// and all of those share the rebuild, only if each group is a small part of a node.
//
// Groups with the same nodes are siblings. Writers choose the nodes, and pass over a group that has
// reached its limit if a sibling has not. So the limit never changes which nodes get a segment.
#pragma once

#include "manager/repair/picture.h"

namespace millpond::repair {

// A ClusterView.passed_over.
std::string groups_to_pass_over(const Picture& picture);

// The sets of nodes that need another group, since all of theirs will soon reach the limit.
std::vector<std::vector<NodeId>> wanted_siblings(const Picture& picture);

// The smallest group that is under half full, as a sibling is too. Null if there is none.
GroupState* find_spare_group(Picture& picture);

// The bytes by which groups that are passed over exceed twice their limit.
std::map<GroupId, uint64_t> excess_in(const Picture& picture);

}  // namespace millpond::repair
