// `millpond bench`.
#pragma once

#include "tools/cli/commands.h"

namespace millpond::cli {

void add_bench_commands(CLI::App& app, Context& context);

}  // namespace millpond::cli
