// A Millpond cluster as the site of a storm, through the operator's commands and the hosts'
// sockets.
#pragma once

#include "storm/site.h"
#include "tools/config/config.h"

namespace millpond::bench {

// The storm uses the hosts named in `hosts`, or else all that are on this machine. If those are all
// the cluster's, the shards are on one machine, and each takes its share of them.
SiteFactory cluster_site(const config::Config& config, Site::Names hosts, uint32_t shard,
                         uint32_t shards);

}  // namespace millpond::bench
