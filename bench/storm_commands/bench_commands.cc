#include "storm_commands/bench_commands.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "storm/cluster_site.h"
#include "storm/host_memory.h"
#include "storm/storm.h"
#include "storm/uri_site.h"
#include "storm_commands/storm_command.h"
#include "tools/config/quantities.h"
#include "tools/dev/layout.h"

namespace millpond::cli {
namespace {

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
    given.options.tenant_prefix = context.scope.full("");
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
    context.exit_status = print_report(sum, context.json);
  });
}

void add_sizing(CLI::App& family, Context& context) {
  auto& options = context.make<bench::Options>();
  CLI::App& command = add_command(family, "size", "Print the options of `dev up` that suit a storm",
                                  {"dev up /var/tmp/pond $(millpond bench size --desktops 1800)"});
  add_extent_options(command, options);
  auto& log_wraps = context.make<std::optional<uint32_t>>();
  command
      .add_option("--log-wraps", log_wraps,
                  "Make the logs that much too small; else they hold the storm")
      ->check(CLI::Range(1U, 1000U));
  add_json(command, context);
  command.callback([&] {
    const bench::ClusterSize size = bench::cluster_for(options, log_wraps);
    const uint64_t memory =
        std::min(bench::host_memory_for(options), dev::host_memory_share(size.hosts));
    if (context.json) {
      const nlohmann::ordered_json json{{"nodes", size.nodes},
                                        {"hosts", size.hosts},
                                        {"log_bytes", size.log_bytes},
                                        {"pool_bytes", size.pool_bytes},
                                        {"host_memory_bytes", memory}};
      fmt::print("{}\n", json.dump());
      return;
    }
    fmt::print(
        "--nodes {} --hosts {} --log-size {} --pool-size {} --host-memory {} --commit-memory "
        "true --one-session true\n",
        size.nodes, size.hosts, config::exact_size(size.log_bytes),
        config::exact_size(size.pool_bytes), config::exact_size(memory));
  });
}

}  // namespace

void add_bench_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "bench", "Measure the cluster");
  add_storm(family, context);
  add_merge(family, context);
  add_sizing(family, context);
}

}  // namespace millpond::cli
