// `backup create`, `backup jobs` and `backup cancel`.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_backup_job_commands(CLI::App& family, Context& context);

}  // namespace millpond::cli
