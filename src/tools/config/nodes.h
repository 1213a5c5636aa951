// The [node.NAME] tables. Private to src/tools/config.
#pragma once

#include <vector>

#include "node/role/node.h"
#include "tools/config/section.h"

namespace millpond::config {

// Sets the node's drives and its run of ports. If the table itself names a log and a pool, they are
// the first drive, which has these addresses.
void read_drives(const Section& section, node::Options& node, const std::string& log_address,
                 const std::string& pool_address);

// Nodes that share a machine divide its cores. Leaves a number of shards that is not zero.
void share_cores(std::vector<node::Options>& nodes, uint32_t cores);

}  // namespace millpond::config
