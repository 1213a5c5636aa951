// Running one role in the foreground, until SIGTERM or SIGINT.
#pragma once

#include <string>

#include "cli/context.h"

namespace millpond::cli {

// An empty `name` stands for the only one of that role, or else the one named as this machine is.
void run_node(Context& context, const std::string& name);
void run_host(Context& context, const std::string& name);
void run_manager(Context& context, const std::string& name);
// Turns this process into etcd.
void run_etcd(Context& context, const std::string& name);

}  // namespace millpond::cli
