// `millpond tenant`, and the commands of `millpond image` that share images between tenants.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

// Comes after add_image_commands.
void add_tenant_commands(CLI::App& app, Context& context);
void add_busiest_command(CLI::App& family, Context& context);  // to `disk`

}  // namespace millpond::cli
