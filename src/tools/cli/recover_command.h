// `metadata recover`.
#pragma once

#include "tools/cli/commands.h"

namespace millpond::cli {

void add_recover_command(CLI::App& family, Context& context);

}  // namespace millpond::cli
