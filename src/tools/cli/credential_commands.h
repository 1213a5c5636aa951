// `host allow`, `host revoke` and `cluster-key`.
#pragma once

#include "tools/cli/commands.h"

namespace millpond::cli {

void add_credential_commands(CLI::App& family, Context& context);  // to `host`
void add_cluster_key_commands(CLI::App& app, Context& context);

}  // namespace millpond::cli
