// Which groups to create. Groups are never deleted, so their number is capped.
#pragma once

#include "manager/repair/picture.h"

namespace millpond::repair {

// Gives each node enough groups, with varied partners, that all nodes share the repair of any one;
// makes sure that the nodes with the most room have a group together; and adds the siblings, and
// the groups for images, that are wanted. The groups have no ids.
std::vector<pb::Group> plan_new_groups(Picture picture);

// How many there may be. Nodes that are full have half as many at their limit.
size_t most_groups(const Picture& picture);

}  // namespace millpond::repair
