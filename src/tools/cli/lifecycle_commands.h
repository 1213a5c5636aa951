// The commands that decide how long data lasts.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

// `trash`, and those that join the families `disk` and `snapshot`.
void add_lifecycle_commands(CLI::App& app, Context& context);

// For `tenant rm --erase`.
void erase_tenant(Context& context, const std::string& name);

}  // namespace millpond::cli
