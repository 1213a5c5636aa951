// Running one role in the foreground, until SIGTERM or SIGINT.
#pragma once

#include <string>

#include "tools/cli/context.h"

namespace millpond::cli {

// `name` may be empty: see config::find_own.
void run_node(Context& context, const std::string& name);
void run_host(Context& context, const std::string& name);
void run_manager(Context& context, const std::string& name);
// Turns this process into etcd.
void run_etcd(Context& context, const std::string& name);

}  // namespace millpond::cli
