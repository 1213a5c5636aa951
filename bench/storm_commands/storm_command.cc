#include "storm_commands/storm_command.h"

#include <algorithm>
#include <sstream>

#include "runtime/io/sync.h"
#include "runtime/os/os.h"
#include "storm/storm.h"

namespace millpond::cli {
namespace {

constexpr uint32_t kMaxDesktops = 1'000'000;

void parse_shard(const std::string& text, bench::Options& options) {
  std::istringstream in(text);
  char slash = 0;
  if (!(in >> options.shard >> slash >> options.shards) || slash != '/' || !in.eof() ||
      options.shard >= options.shards || options.shards > kMaxDesktops) {
    throw CLI::ValidationError("--shard", "expected I/N, with I from 0 to N-1, such as 0/4");
  }
}

void parse_workload(const std::string& name, bench::Options& options) {
  const auto& names = bench::kWorkloadNames;
  options.workload = static_cast<bench::Workload>(std::ranges::find(names, name) - names.begin());
}

void parse_watched(const std::vector<std::string>& texts, bench::Options& options) {
  for (const std::string& text : texts) {
    std::istringstream in(text);
    bench::Watched& process = options.watched.emplace_back();
    if (!(std::getline(in, process.role, '=') >> process.pid) || !in.eof() || process.pid <= 0) {
      throw CLI::ValidationError("--watch", "expected ROLE=PID, such as node=1234");
    }
  }
}

Task<int> report_on(bench::Storm& storm, bool json) {
  co_return print_report(co_await storm.run(), json);
}

Task<> interrupt(Env& env, Promise<int> status) {
  co_await os::stop_signal(env);
  status.fail(Error(Code::kUnavailable, "interrupted"));
}

Task<> storm_and_clean_up(Env& env, const bench::SiteFactory& sites, const bench::Options& options,
                          bool json, int& exit_status) {
  bench::Storm storm(env, sites, options,
                     [](const std::string& line) { fmt::print(stderr, "storm: {}\n", line); });
  const Promise<int> status;
  TaskGroup race(env);
  race.spawn(relay(report_on(storm, json), status));
  race.spawn(interrupt(env, status));
  const Result<int> outcome = co_await attempt(status.get());
  race.cancel();
  const Result<> cleaned = co_await attempt(storm.clean_up());
  if (!cleaned && !outcome) fmt::print(stderr, "storm: disks remain: {}\n", cleaned.error().what());
  exit_status = unwrap(outcome);
  unwrap(cleaned);
}

}  // namespace

void add_extent_options(CLI::App& command, bench::Options& options) {
  command
      .add_option_function<std::string>(
          "--workload", [&](const std::string& name) { parse_workload(name, options); },
          "What desktops do; else synthetic")
      ->check(CLI::IsMember(
          std::vector<std::string>(bench::kWorkloadNames.begin(), bench::kWorkloadNames.end())));
  command.add_option("--desktops", options.desktops, "How many, in all shards; else by the cores")
      ->check(CLI::Range(1U, kMaxDesktops));
  command.add_option("--desktops-per-host", options.desktops_per_host, "If hosts suffice; else 30")
      ->check(CLI::Range(1U, 1000000U));
  command.add_option("--seconds", options.seconds, "How long they boot; else 30")
      ->check(CLI::Range(0.1, 86400.0));
  command
      .add_option("--images", options.images, "Golden images; else one for 20 desktops, up to 30")
      ->check(CLI::Range(1U, 1000U));
  command.add_option("--speed", options.speed, "Of a replay, against its recording; else 4")
      ->check(CLI::Range(0.1, 1000.0));
  add_size(command, "--aged", options.aged_bytes, "First scatter this much over each desktop");
  command.add_flag(
      "--old", options.old,
      "First give recorded desktops a month's use, fill the pool, and restart dev's hosts");
}

void add_storm_options(CLI::App& command, bench::Options& options) {
  add_extent_options(command, options);
  command.add_option("--aged-snapshots", options.aged_snapshots, "Taken while ageing; else 4")
      ->check(CLI::Range(0U, 1000U));
  command
      .add_option("--fill", options.fill_percent,
                  "How full --old makes the pool, in percent; else 70")
      ->check(CLI::Range(0U, 85U))
      ->needs("--old");
  command
      .add_option("--rewrites", options.overwrites, "How many times over --old writes that; else 3")
      ->check(CLI::Range(0U, 100U))
      ->needs("--old");
  command.add_flag("--settle", options.settle,
                   "Wait for the servers to be at rest, before and after");
  command.add_flag("--compressible", options.compressible,
                   "Data compresses as that of the recorded boots");
  command.add_flag("--full-copies", options.full_copies,
                   "Desktops are not clones: each is written its own image");
  command.add_flag("--held-out", options.held_out,
                   "Replay the recordings that are kept out of tuning");
  command.add_flag("--keep-images", options.keep_images, "Leave the images, for a later morning");
  command
      .add_option("--morning", options.morning, "From 2: boot the images that --seed's storm kept")
      ->check(CLI::Range(1U, 1000U));
  command.add_flag("--patched", options.patched,
                   "On a later morning, first change 10% of each image");
  add_size(command, "--image-size", options.image_size, "Of each disk; else 40G");
  command.add_flag("--booted-before", options.booted_before,
                   "First boot one clone of each image, so that the nodes know it");
  command.add_flag("--closed-loop", options.closed_loop,
                   "Boot flat out, and report time to desktop");
  command.add_option("--clones", options.clones, "Made during the storm; else up to 2000")
      ->check(CLI::Range(0U, kMaxDesktops));
  command.add_option("--snapshots", options.snapshots, "Taken during the storm; else up to 200")
      ->check(CLI::Range(0U, kMaxDesktops));
  command.add_option("--seed", options.seed, "Repeat an earlier storm; else a new one");
  CLI::Option* start = command.add_option("--start-at", options.start_at,
                                          "When to start, as from `date +%s`; else when ready");
  command
      .add_option_function<std::string>(
          "--shard", [&](const std::string& text) { parse_shard(text, options); },
          "Run part I of N, counting from 0")
      ->type_name("I/N")
      ->needs(start);
  command.add_option("--threads", options.threads, "The client's; else one for 150 desktops")
      ->check(CLI::Range(1U, 1024U));
  command
      .add_option_function<std::vector<std::string>>(
          "--watch", [&](const std::vector<std::string>& texts) { parse_watched(texts, options); },
          "Report these processes' CPU and memory too")
      ->type_name("ROLE=PID");
  command.add_flag("--keep", options.keep, "Do not remove the disks afterwards");
}

int print_report(const bench::Report& report, bool json) {
  fmt::print("{}", json ? bench::to_json_text(report) + "\n" : bench::to_text(report));
  std::fflush(stdout);
  return report.right() && report.tally.failures.count == 0 ? 0 : 1;
}

int run_storm(const bench::SiteFactory& sites, const bench::Options& options, bool json) {
  int exit_status = 0;
  os::run([&](Env& env) { return storm_and_clean_up(env, sites, options, json, exit_status); });
  return exit_status;
}

}  // namespace millpond::cli
