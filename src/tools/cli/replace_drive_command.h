// `millpond node replace-drive`.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_replace_drive(CLI::App& family, Context& context);

}  // namespace millpond::cli
