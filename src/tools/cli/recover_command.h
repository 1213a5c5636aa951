// `metadata recover`.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_recover_command(CLI::App& family, Context& context);

}  // namespace millpond::cli
