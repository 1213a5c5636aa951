// `millpond bench storm`, aimed at Ceph: the same workload, checks and report.
#include "rbd_site.h"
#include "tools/cli/storm_command.h"

int main(int argc, char** argv) try {
  using namespace millpond;
  CLI::App app("The boot storm on the Ceph cluster that $CEPH_CONF names.", "rbd-storm");
  bench::Options options;
  std::string pool = "rbd";
  int order = 22;
  bool json = false;
  cli::add_storm_options(app, options);
  app.add_option("--pool", pool, "Else rbd");
  app.add_option("--order", order, "Objects have 2^ORDER bytes; else 22")
      ->check(CLI::Range(12, 25));
  app.add_flag("--json", json, "Report as JSON");
  CLI11_PARSE(app, argc, argv);
  return cli::run_storm(bench::rbd_site(pool, order), options, json);
} catch (const std::exception& error) {
  std::fprintf(stderr, "rbd-storm: %s\n", error.what());
  return 1;
}
