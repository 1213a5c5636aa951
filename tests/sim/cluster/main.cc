#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <thread>

#include "runtime/base/probe.h"
#include "sim/cluster/campaign.h"
#include "sim/cluster/load_drills.h"
#include "sim/cluster/scenario.h"

namespace {

bool replay(uint64_t seed, const std::string& level) {
  setenv("MILLPOND_SIM_LOG", level.c_str(), 1);
  const millpond::sim::Verdict verdict = millpond::sim::run_scenario(seed);
  for (const auto& [name, passes] : millpond::probe_counts()) {
    fmt::print("probe {} {}\n", name, passes);
  }
  fmt::print("seed {} {}\ntrace {:016x}, {} steps, {} requests\n", seed,
             verdict.failure.empty() ? "passed" : "failed: " + verdict.failure, verdict.trace,
             verdict.steps, verdict.requests);
  return verdict.failure.empty();
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Runs a whole Millpond cluster under faults, in a simulated world.");
  app.require_subcommand(1);

  millpond::sim::Campaign campaign{.jobs = std::thread::hardware_concurrency()};
  CLI::App* run = app.add_subcommand("run", "Run a range of seeds");
  run->add_option("count", campaign.count, "How many seeds")->required();
  run->add_option("--first", campaign.first, "The first seed")->capture_default_str();
  run->add_option("-j,--jobs", campaign.jobs, "Seeds to run at once")->check(CLI::PositiveNumber);
  run->add_option("--max-failures", campaign.max_failures, "Stop after this many")
      ->capture_default_str();
  run->add_option("--repeat-every", campaign.repeat_every, "Run every Nth seed twice, and compare")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  run->add_flag("--probes", campaign.show_probes, "List the rare paths that were reached");

  uint64_t seed = 0;
  std::string level = "info";
  CLI::App* again = app.add_subcommand("replay", "Run one seed, with its log");
  again->add_option("seed", seed)->required();
  again->add_option("--log", level, "`debug` adds the commits, and `trace` the guests' requests")
      ->check(CLI::IsMember({"off", "warn", "info", "debug", "trace"}))
      ->capture_default_str();

  std::vector<std::string> drills = millpond::sim::load_drill_names();
  millpond::sim::DrillOptions options;
  CLI::App* drill = app.add_subcommand("drill", "Hold a busy cluster against its targets");
  drill->add_option("name", drills, "All of them by default")->check(CLI::IsMember(drills));
  drill->add_option("--seed", options.seed)->capture_default_str();
  drill->add_option("--misses", options.misses, "A target that must be missed, by its first words");
  drill->add_flag("--seconds", options.by_second,
                  "Print each second's figures, and the rare paths reached");

  CLI11_PARSE(app, argc, argv);
  if (drill->parsed()) {
    const auto is_met = [&](const std::string& name) {
      return millpond::sim::run_load_drill(name, options);
    };
    return std::ranges::count_if(drills, is_met) == std::ssize(drills) ? 0 : 1;
  }
  return (run->parsed() ? campaign.run() : replay(seed, level)) ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
