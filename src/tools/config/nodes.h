// The [node.NAME] tables.
#pragma once

#include "tools/config/config.h"
#include "tools/config/section.h"

namespace millpond::config {

// A directory stands for `file` in it.
std::string store_path(const Section& section, std::string_view key, std::string_view file,
                       bool examine);

// Sets the node's drives and its run of ports. If the table itself names a log and a pool, they are
// the first drive, which has these addresses.
void read_drives(const Section& section, node::Options& node, const std::string& log_address,
                 const std::string& pool_address, const Examined& examined);

// Nodes that share a machine divide its cores, or half of them if it has a host. A number of shards
// that is not zero stays.
void share_cores(Config& config, uint32_t cores);

}  // namespace millpond::config
