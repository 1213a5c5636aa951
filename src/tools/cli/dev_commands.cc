#include "protocol/admin/problems.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/cli/progress.h"
#include "tools/cli/status_report.h"

#include "tools/dev/processes.h"
#include "tools/dev/startup.h"

namespace millpond::cli {
namespace {

constexpr int kMostProcesses = 2'000;

template <class Start>
auto with_progress(Start start) {
  Progress progress;
  return start([&](const std::string& what) { progress.show("Waiting for " + what); });
}

void up(Context& context, const std::string& dir, const dev::Layout& layout) {
  const pb::ClusterStatus status =
      with_progress([&](const dev::OnWait& on_wait) { return dev::up(dir, layout, on_wait); });
  const config::Config config = dev::load(dir);
  const std::string file = config.file;
  if (status.health() != "ok") print_problems(stderr, status);
  const bool serves = status.health() == "ok" || status.health() == "degraded";
  // That is how such a cluster is started for its recovery.
  if (!serves && !admin::has_problem(status, "metadata-lost")) {
    throw Error(Code::kUnavailable, "every process runs, but the cluster does not serve");
  }
  if (context.json) return print_json({{"config", file}, {"health", status.health()}});
  if (!serves) return fmt::print("export MILLPOND_CONFIG={}\n", shell_word(file));
  if (const std::string& page = config.managers.front().page_address; !page.empty()) {
    fmt::print(stderr, "Watch it at http://{}/ or with `millpond top`.\n", page);
  }
  fmt::print(stderr, "Disks are encrypted: `millpond key show` prints the recovery key.\n");
  fmt::print(stderr, "The cluster serves, with {} and {}. To use it:\n",
             count_text(config.nodes.size(), "node"), count_text(status.hosts_size(), "host"));
  fmt::print("export MILLPOND_CONFIG={}\n", shell_word(file));
}

void list(const Context& context, const std::string& dir) {
  Json json = Json::array();
  Table table({"NAME", "ROLE", ">PID", "DIR"});
  for (const dev::Process& process : dev::processes(dev::load_listed(dir))) {
    json.push_back({{"name", process.name},
                    {"role", process.role},
                    {"pid", or_null(process.pid.value_or(0))},
                    {"dir", process.dir},
                    {"log", process.log}});
    table.add({process.name, process.role, process.pid ? std::to_string(*process.pid) : "stopped",
               process.dir});
  }
  context.json ? print_json(json) : table.print();
}

void start(const std::string& dir, const std::string& name) {
  if (!with_progress([&](const dev::OnWait& on_wait) { return dev::start(dir, name, on_wait); })) {
    fmt::print(stderr, "{} runs, and will join once it reaches the rest of the cluster.\n", name);
  }
}

void add_layout(CLI::App& command, dev::Layout& layout) {
  add_count(command, "--nodes", layout.nodes, 1, kMostProcesses,
            "Storage nodes; default 3, or 4 with 3 copies");
  add_count(command, "--drives", layout.drives, 1, 64, "Drives of each node; default 1");
  add_count(command, "--hosts", layout.hosts, 0, kMostProcesses, "Hosts; default 2");
  add_count(command, "--managers", layout.managers, 1, 16, "Managers; default 1");
  add_count(command, "--etcd", layout.etcd, 1, 7,
            "Members of etcd; default 3, which outlive the loss of one");
  add_count(command, "--copies", layout.copies, config::kMinCopies, config::kMaxCopies,
            "Copies of all data: 2, the default, or 3");
  add_size(command, "--log-size", layout.log_bytes,
           "Each new node's log, written out at once; default 1G");
  add_size(command, "--pool-size", layout.pool_bytes,
           "Each new node's pool, a sparse file; default 16G");
  add_size(command, "--destage-limit", layout.destage_limit,
           "Bytes a second that a node writes to its pool; default 0, no limit")
      ->type_name("RATE");
  add_size(command, "--node-cache", layout.node_cache_bytes, "Each node's read cache; default 1G");
  add_size(command, "--host-memory", layout.host_memory_bytes,
           "Each host's maps and cache; default its share of the machine, from 1G to 8G");
  add_size(command, "--host-cache", layout.host_cache_bytes,
           "Each host's file of images' blocks, or 0 for none; default its share of the disk");
  command
      .add_option("--tls", layout.tls,
                  "Whether connections are encrypted, as between machines; default false")
      ->type_name("BOOL");
  command
      .add_option("--one-session", layout.one_session,
                  "Whether the processes stay in this session, as suits a benchmark; default false")
      ->type_name("BOOL");
  command
      .add_option("--commit-memory", layout.commit_memory,
                  "Whether caches take all their memory at the start; default false")
      ->type_name("BOOL");
  command
      .add_option_function<bool>("--open-by-name",
                                 [](bool is_on) {
                                   if (is_on)
                                     throw Error(Code::kInvalid, "--open-by-name: {}",
                                                 config::kNoPlainNames);
                                 })
      ->group("");
  add_duration(command, "--repair-delay", layout.repair_delay,
               "How long a node may be away before its copies are rebuilt; default 75s");
  add_duration(command, "--cold-after", layout.cold_after,
               "The age at which data is recompressed; default 2d");
}

}  // namespace

void add_dev_commands(CLI::App& app, Context& context) {
  CLI::App& family = add_family(app, "dev", "Run a whole cluster on this machine");
  auto& dir = context.make<std::string>();
  const auto add = [&](const std::string& name, const std::string& summary,
                       const std::vector<std::string>& examples) -> CLI::App& {
    CLI::App& command = add_command(family, name, summary, examples);
    add_operand(command, "DIR", dir, "The cluster's directory");
    return command;
  };

  auto& layout = context.make<dev::Layout>();
  CLI::App& up_command =
      add("up", "Make a cluster, or start what is not running; larger counts grow it",
          {"dev up /var/tmp/pond", "dev up /var/tmp/pond --nodes 5 --hosts 20 --log-size 256M"});
  add_layout(up_command, layout);
  add_json(up_command, context);
  up_command.callback([&] { up(context, dir, layout); });

  CLI::App& ps = add("ps", "List the processes", {"dev ps /var/tmp/pond --json"});
  add_json(ps, context);
  ps.callback([&] { list(context, dir); });

  auto& name = context.make<std::string>();
  CLI::App& start_command =
      add("start", "Start one process again", {"dev start /var/tmp/pond node0"});
  add_operand(start_command, "NAME", name, "The process, as `dev ps` names it");
  start_command.callback([&] { start(dir, name); });

  add("down", "Stop every process, and keep the data", {"dev down /var/tmp/pond"}).callback([&] {
    dev::down(dir);
  });
}

}  // namespace millpond::cli
