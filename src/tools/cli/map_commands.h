// `disk map`, `disk unmap` and `disk mapped`.
#pragma once

#include "tools/cli/arguments.h"
#include "tools/cli/context.h"

namespace millpond::cli {

void add_map_commands(CLI::App& family, Context& context);

}  // namespace millpond::cli
