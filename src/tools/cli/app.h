// The command line as a whole.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/commands.h"

namespace millpond::cli {

// Carries out one command, and returns the exit status that docs/cli.md describes. `add_more`
// adds the commands that are not part of the product.
int run(std::vector<std::string> arguments, void (*add_more)(CLI::App&, Context&));

}  // namespace millpond::cli
