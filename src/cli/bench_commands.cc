#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "bench/cluster_site.h"
#include "bench/storm.h"
#include "bench/uri_site.h"
#include "cli/commands.h"
#include "cli/storm_command.h"
#include "config/quantities.h"
#include "os/os.h"

namespace millpond::cli {
namespace {

constexpr uint32_t kMaxDesktops = 1'000'000;

// The options that decide how much a storm writes.
void add_extent_options(CLI::App& command, bench::Options& options) {
  command.add_option("--desktops", options.desktops, "How many, in all shards; else by the cores")
      ->check(CLI::Range(1U, kMaxDesktops));
  command.add_option("--seconds", options.seconds, "How long they boot; else 30")
      ->check(CLI::Range(0.1, 86400.0));
  command
      .add_option("--images", options.images, "Golden images; else one for 20 desktops, up to 30")
      ->check(CLI::Range(1U, 1000U));
  add_size(command, "--aged", options.aged_bytes, "First scatter this much over each desktop");
}

void parse_shard(const std::string& text, bench::Options& options) {
  std::istringstream in(text);
  char slash = 0;
  if (!(in >> options.shard >> slash >> options.shards) || slash != '/' || !in.eof() ||
      options.shard >= options.shards || options.shards > kMaxDesktops) {
    throw CLI::ValidationError("--shard", "expected I/N, with I from 0 to N-1, such as 0/4");
  }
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

int print(const bench::Report& report, bool json) {
  fmt::print("{}", json ? bench::to_json_text(report) + "\n" : bench::to_text(report));
  std::fflush(stdout);
  return report.right() && report.tally.failures.count == 0 ? 0 : 1;
}

Task<> report_on(bench::Storm& storm, bool json, Promise<int> status) {
  const Result<bench::Report> report = co_await attempt(storm.run());
  if (report) {
    status.set(print(*report, json));
  } else {
    status.fail(report.error());
  }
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
  race.spawn(report_on(storm, json, status));
  race.spawn(interrupt(env, status));
  const Result<int> outcome = co_await attempt(status.get());
  race.cancel();
  const Result<> cleaned = co_await attempt(storm.clean_up());
  exit_status = unwrap(outcome);
  unwrap(cleaned);
}

void add_storm(CLI::App& family, Context& context) {
  struct Arguments {
    bench::Options options;
    std::vector<std::string> hosts;
    std::vector<std::string> uris;
  };
  auto& given = context.make<Arguments>();
  CLI::App& command = add_command(
      family, "storm", "Boot many desktops at once over NBD, and verify every read",
      {"bench storm", "bench storm --desktops 1800 --seconds 60 --aged 64M --json",
       "bench storm --desktops 9000 --shard 2/8 --start-at 1800000000 --json > shard2.json"});
  add_storm_options(command, given.options);
  CLI::Option* hosts =
      command.add_option("--host", given.hosts, "Use these hosts; else all on this machine");
  command.add_option("--overwrite", given.uris, "Use these NBD exports, and DESTROY their data")
      ->type_name("URI")
      ->excludes(hosts);
  add_json(command, context);
  command.callback([&] {
    const bench::Options& options = given.options;
    const bench::SiteFactory sites =
        given.uris.empty()
            ? bench::cluster_site(context.config(), given.hosts, options.shard, options.shards)
            : bench::uri_site(given.uris);
    context.exit_status = run_storm(sites, options, context.json);
  });
}

bench::Report read_report(const std::string& file) {
  std::ostringstream text;
  if (!(text << std::ifstream(file).rdbuf()))
    throw Error(Code::kIo, "{} is empty or unreadable", file);
  try {
    return bench::parse_report(text.str());
  } catch (const Error& error) {
    throw Error(error.code(), "{}: {}", file, error.what());
  }
}

void add_merge(CLI::App& family, Context& context) {
  auto& files = context.make<std::vector<std::string>>();
  CLI::App& command = add_command(family, "merge", "Add up the JSON reports of a storm's shards",
                                  {"bench merge shard*.json"});
  add_operands(command, "FILE", files, "The output of `bench storm --json`");
  add_json(command, context);
  command.callback([&] {
    bench::Report sum = read_report(files.front());
    for (size_t i = 1; i < files.size(); ++i) sum += read_report(files[i]);
    context.exit_status = print(sum, context.json);
  });
}

void add_sizing(CLI::App& family, Context& context) {
  auto& options = context.make<bench::Options>();
  CLI::App& command = add_command(family, "size", "Print the options of `dev up` that suit a storm",
                                  {"dev up /tmp/pond $(millpond bench size --desktops 1800)"});
  add_extent_options(command, options);
  add_json(command, context);
  command.callback([&] {
    const bench::ClusterSize size = bench::cluster_for(options);
    if (context.json) {
      const nlohmann::ordered_json json{{"nodes", size.nodes},
                                        {"hosts", size.hosts},
                                        {"log_bytes", size.log_bytes},
                                        {"pool_bytes", size.pool_bytes}};
      fmt::print("{}\n", json.dump());
      return;
    }
    fmt::print("--nodes {} --hosts {} --log-size {} --pool-size {}\n", size.nodes, size.hosts,
               config::exact_size(size.log_bytes), config::exact_size(size.pool_bytes));
  });
}

}  // namespace

void add_storm_options(CLI::App& command, bench::Options& options) {
  add_extent_options(command, options);
  command.add_option("--aged-snapshots", options.aged_snapshots, "Taken while ageing; else 4")
      ->check(CLI::Range(0U, 1000U));
  add_size(command, "--image-size", options.image_size, "Of each disk; else 40G");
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
  command.add_option("--threads", options.threads, "The client's; else one for 100 desktops")
      ->check(CLI::Range(1U, 1024U));
  command
      .add_option_function<std::vector<std::string>>(
          "--watch", [&](const std::vector<std::string>& texts) { parse_watched(texts, options); },
          "Report these processes' CPU and memory too")
      ->type_name("ROLE=PID");
  command.add_flag("--keep", options.keep, "Do not remove the disks afterwards");
}

int run_storm(const bench::SiteFactory& sites, const bench::Options& options, bool json) {
  int exit_status = 0;
  os::run([&](Env& env) { return storm_and_clean_up(env, sites, options, json, exit_status); });
  return exit_status;
}

void add_bench_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "bench", "Measure the cluster");
  add_storm(family, context);
  add_merge(family, context);
  add_sizing(family, context);
}

}  // namespace millpond::cli
