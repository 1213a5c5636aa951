// Whether a blank pool may take the place of the one that the metadata lists under its name.
//
// It is a replacement, the empty directory under a late mount, or a wrong path. It goes on unaided
// unless the former drive is still in its place, or may have the last copy of something. Until then
// its node is merely down, so requests wait for it, and nothing is given up.
#pragma once

#include "node/role/drive.h"

namespace millpond::node {

// Why the drive must wait, or empty. `parts` has the paths of its log and its pool. Neither stays
// open, so a late mount is found. If the pool is blank, this first waits for the metadata.
Task<std::string> obstacle_to_blank_pool(const Surroundings& surroundings, pb::Node self,
                                         DriveOptions parts);

// Throws kExists if the view lists the pool under another name. Its registration would be refused
// too, but only after a start has written to it.
void require_own_pool(const cluster::Directory& directory, NodeId owner, const std::string& name);
// The same before the pool is opened, if there is a view by then.
Task<> refuse_pool_of_another(const Surroundings& surroundings, DriveOptions parts);

// Returns once all that the node's former pool held is known to be elsewhere.
Task<> outlast_former_pool(cluster::Uplink& uplink, NodeId node);

}  // namespace millpond::node
