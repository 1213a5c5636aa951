// `millpond bench storm`, aimed at another storage system: the same workload, checks and report.
#pragma once

#include "storm_commands/storm_command.h"

namespace millpond::bench {

// All of main(), for an `app` that has the system's own options, which `sites` may refer to.
int storm_peer(CLI::App& app, int argc, char** argv, const SiteFactory& sites,
               Options options = {});

}  // namespace millpond::bench
