#include "peer_storm.h"

namespace millpond::bench {

int storm_peer(CLI::App& app, int argc, char** argv, const SiteFactory& sites, Options options) {
  bool json = false;
  cli::add_storm_options(app, options);
  app.add_flag("--json", json, "Report as JSON");
  CLI11_PARSE(app, argc, argv);
  return cli::run_storm(sites, options, json);
}

}  // namespace millpond::bench
