// The family `libvirt`, which the package has libvirt and systemd run.
#pragma once

#include "tools/cli/arguments.h"

namespace millpond::cli {

void add_libvirt_commands(CLI::App& app, Context& context);

}  // namespace millpond::cli
