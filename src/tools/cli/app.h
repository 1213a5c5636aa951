// The command line as a whole.
#pragma once

#include <string>
#include <vector>

namespace millpond::cli {

// Carries out one command, and returns the exit status: 0 done, 1 refused or failed, 2 wrong usage.
int run(std::vector<std::string> arguments);

}  // namespace millpond::cli
