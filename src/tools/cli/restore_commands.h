// `backup restore`, `backup follow` and `backup promote`.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_restore_commands(CLI::App& family, Context& context);

}  // namespace millpond::cli
