// Labels on the command line.
#pragma once

#include "protocol/meta/labels.h"
#include "tools/cli/arguments.h"

namespace millpond::cli {

// `--label`, for a command that makes disks. It must call check_labels before it does.
void add_labels(CLI::App& command, meta::Labels& labels);
// Throws unless the cluster can keep them. An older manager would drop them unnoticed.
void check_labels(Context& context, const meta::Labels& labels);
// `--label`, for a command that chooses disks.
void add_selector(CLI::App& command, meta::Labels& selector);

void add_label_command(CLI::App& family, Context& context);  // to `disk`

}  // namespace millpond::cli
