// `millpond disk flatten`.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_flatten_command(CLI::App& family, Context& context);

}  // namespace millpond::cli
