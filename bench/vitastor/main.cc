// The boot storm on Vitastor.
#include "peer_storm.h"
#include "runtime/os/cores.h"
#include "vitastor_site.h"

int main(int argc, char** argv) try {
  using namespace millpond;
  CLI::App app("The boot storm on a Vitastor cluster that has one pool.", "vitastor-storm");
  std::string config;
  app.add_option("--config", config, "Its vitastor.conf")->required()->check(CLI::ExistingFile);
  // Its clients work on the storm's threads, and in QEMU each has a thread to itself.
  const bench::Options defaults{.threads = os::usable_cores()};
  return bench::storm_peer(
      app, argc, argv, [&](Env& env) { return bench::vitastor_site(env, config); }, defaults);
} catch (const std::exception& error) {
  std::fprintf(stderr, "vitastor-storm: %s\n", error.what());
  return 1;
}
