// The parts of `bench storm` that do not depend on the site, for the drivers of peers to share.
#pragma once

#include "bench/options.h"
#include "cli/arguments.h"

namespace millpond::cli {

void add_storm_options(CLI::App& command, bench::Options& options);

// Runs a storm, prints its report and removes its disks, also after SIGINT. Gives the exit status.
int run_storm(const bench::SiteFactory& sites, const bench::Options& options, bool json);

}  // namespace millpond::cli
