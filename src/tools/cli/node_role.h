// The node role as a process: the folders of its drives, and reading its configuration again.
#pragma once

#include <filesystem>
#include <vector>

#include "node/role/node.h"
#include "tools/config/config.h"
#include "tools/monitor/sites.h"

namespace millpond::cli {

// As node::serve. It takes its drives from `config`, and on SIGHUP from its file again.
Task<> serve_node(rpc::Network& network, std::filesystem::path file, config::Config config,
                  node::Options options, Remote<node::Controls> controls);

// For its metrics.
Task<std::vector<monitor::Member>> drives_of(Remote<node::Controls> controls, Env& env);

}  // namespace millpond::cli
