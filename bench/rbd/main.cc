// The boot storm on Ceph.
#include "peer_storm.h"
#include "rbd_site.h"

int main(int argc, char** argv) try {
  using namespace millpond;
  CLI::App app("The boot storm on the Ceph cluster that $CEPH_CONF names.", "rbd-storm");
  std::string pool = "rbd";
  int order = 22;
  app.add_option("--pool", pool, "Else rbd");
  app.add_option("--order", order, "Objects have 2^ORDER bytes; else 22")
      ->check(CLI::Range(12, 25));
  return bench::storm_peer(app, argc, argv,
                           [&](Env& env) { return bench::rbd_site(env, pool, order); });
} catch (const std::exception& error) {
  std::fprintf(stderr, "rbd-storm: %s\n", error.what());
  return 1;
}
