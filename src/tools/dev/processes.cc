#include "tools/dev/processes.h"

#include <absl/strings/str_join.h>
#include <sys/wait.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "runtime/os/files.h"
#include "runtime/process/identity.h"
#include "runtime/process/spawn.h"
#include "tools/dev/ports.h"

namespace millpond::dev {
namespace {

namespace fs = std::filesystem;
using process::Identity;

constexpr std::string_view kStartMark = "--- started by millpond dev ---";
constexpr size_t kLastLines = 6;

// Whether `done` came true within `limit`.
bool wait_for(Duration limit, const std::function<bool()>& done) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  while (!done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

bool wait_until_gone(const std::vector<Identity>& identities, Duration limit) {
  return wait_for(limit, [&] {
    return std::ranges::all_of(
        identities, [](const Identity& each) { return each.state() == Identity::State::kGone; });
  });
}

void stop_together(const std::vector<Process>& processes, std::vector<std::string> roles,
                   Duration grace) {
  std::vector<Identity> identities;
  for (const Process& process : processes) {
    const std::optional<Identity> identity = Identity::load(process.pid_file);
    if (identity && std::ranges::count(roles, process.role) != 0) identities.push_back(*identity);
  }
  for (const Identity& identity : identities) {
    identity.signal(SIGTERM);
    identity.signal(SIGCONT);
  }
  if (wait_until_gone(identities, grace)) return;
  for (const Identity& identity : identities) identity.signal(SIGKILL);
  if (!wait_until_gone(identities, 60s)) {
    throw Error(Code::kBusy, "a {} process outlives SIGKILL: its disk may be stuck", roles.front());
  }
}

}  // namespace

std::vector<Process> processes(const config::Config& config) {
  const fs::path root = config.file.parent_path();
  std::vector<Process> all;
  const auto add = [&](const char* role, const std::string& name,
                       std::vector<std::string> addresses) {
    const auto metrics = config.metrics_addresses.find({role, name});
    if (metrics != config.metrics_addresses.end()) addresses.push_back(metrics->second);
    std::erase(addresses, "");
    Process process{.name = name,
                    .role = role,
                    .dir = root / name,
                    .log = root / "logs" / (name + ".log"),
                    .pid_file = root / "run" / (name + ".pid"),
                    .addresses = std::move(addresses)};
    const std::optional<Identity> identity = Identity::load(process.pid_file);
    if (identity && identity->state() == Identity::State::kRunning) process.pid = identity->pid();
    all.push_back(std::move(process));
  };
  for (size_t i = 0; i < config.etcd_members.size(); ++i) {
    const etcd::MemberAddress& member = config.etcd_members[i].members[i];
    add("etcd", member.name, {member.client, member.peer});
  }
  for (const auto& manager : config.managers) {
    std::vector addresses{manager.options.address, manager.page_address};
    if (manager.api.is_chosen) addresses.push_back(manager.api.address);
    add("manager", manager.name, std::move(addresses));
  }
  for (const auto& node : config.nodes) {
    const node::DriveOptions& first = node.drives.front();
    std::vector addresses{first.log_address, first.pool_address};
    std::erase(addresses, "");
    add("node", node.name, std::move(addresses));
  }
  for (const auto& host : config.hosts) add("host", host.name, {host.address, host.socket});
  return all;
}

void launch(const config::Config& config, Process& process, process::Session session) {
  // A process that was killed a moment ago may still hold what its successor needs. If something
  // else holds a port, the successor will say so.
  if (const std::optional<Identity> previous = Identity::load(process.pid_file)) {
    wait_until_gone({*previous}, 60s);
    wait_for(2s, [&] { return std::ranges::none_of(process.addresses, is_taken_port); });
  }
  for (const fs::path& dir :
       {process.dir, process.log.parent_path(), process.pid_file.parent_path()}) {
    os::create_private_directories(dir);
  }
  std::ofstream(process.log, std::ios::app) << kStartMark << '\n';
  process.pid = process::start_detached({fs::read_symlink("/proc/self/exe"), process.role, "--name",
                                         process.name, "--config", config.file},
                                        process.log, session);
  // Linux may share cores out by session, and a node's threads would then together count for no
  // more than a host's one. This gives it nine times the weight, if we are allowed to.
  if (process.role == "node" && session == process::Session::kOwn) {
    std::ofstream(fmt::format("/proc/{}/autogroup", *process.pid)) << -10;
  }
  // It is a child that has not been reaped, so it exists.
  Identity::of(*process.pid)->save(process.pid_file);
}

std::optional<std::string> cause_of_death(const Process& process) {
  int status = 0;
  if (waitpid(*process.pid, &status, WNOHANG) != *process.pid) return {};
  std::deque<std::string> last;
  std::ifstream log(process.log);
  for (std::string line; std::getline(log, line);) {
    last.push_back("\n    " + line);
    if (last.size() > kLastLines) last.pop_front();
    if (line == kStartMark) last.clear();
  }
  return fmt::format("{} {}. From {}:{}", process.name, process::describe_end(status),
                     process.log.string(), absl::StrJoin(last, ""));
}

void reload_nodes(const std::vector<Process>& processes) {
  for (const Process& process : processes) {
    const std::optional<Identity> identity = Identity::load(process.pid_file);
    if (identity && process.role == "node") identity->signal(SIGHUP);
  }
}

void stop(const std::vector<Process>& processes) {
  stop_together(processes, {"host"}, 10s);
  // A node settles first, and gives up by itself if that stalls.
  stop_together(processes, {"node", "manager"}, 10min);
  // A leader of etcd lingers to hand over to members that are stopping too. Its data is durable.
  stop_together(processes, {"etcd"}, 1s);
}

}  // namespace millpond::dev
