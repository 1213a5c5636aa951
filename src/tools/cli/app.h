// The command line as a whole.
#pragma once

#include <string>
#include <vector>

namespace millpond::cli {

// Carries out one command, and returns the exit status that docs/cli.md describes.
int run(std::vector<std::string> arguments);

}  // namespace millpond::cli
