// The parts of `bench storm` that do not depend on the site, for the drivers of peers to share.
#pragma once

#include "storm/options.h"
#include "storm/report.h"
#include "tools/cli/arguments.h"

namespace millpond::cli {

// Those that decide how much a storm writes.
void add_extent_options(CLI::App& command, bench::Options& options);
// All of them.
void add_storm_options(CLI::App& command, bench::Options& options);

// Gives the exit status.
int print_report(const bench::Report& report, bool json);

// Runs a storm, prints its report and removes its disks, also after SIGINT. Gives the exit status.
int run_storm(const bench::SiteFactory& sites, const bench::Options& options, bool json);

}  // namespace millpond::cli
