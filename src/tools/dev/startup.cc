#include "tools/dev/startup.h"

#include "host/disk/budget.h"
#include "manager/etcd/roll_call.h"
#include "protocol/admin/client.h"
#include "protocol/admin/problems.h"
#include "runtime/io/task_group.h"
#include "runtime/os/files.h"
#include "runtime/os/heap.h"
#include "runtime/os/os.h"
#include "runtime/process/lock.h"
#include "tools/dev/processes.h"

namespace millpond::dev {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kUpLimit = 5min;  // a new log is written from end to end before it serves
constexpr Duration kStartLimit = 20s;
constexpr Duration kMistakeShowsWithin = 500ms;
constexpr Duration kReadyWithin = 10s;
// A machine that swaps may never have it all resident.
constexpr Duration kCommitsWithin = 2min;

// Follows processes from their launch until they serve.
class Watch {
 public:
  Watch(const config::Config& config, std::vector<Process> launched, const OnWait& on_wait)
      : config_(config), launched_(std::move(launched)), on_wait_(on_wait) {}

  // Whether `wait` ended within `limit`. Throws as soon as a launched process ends.
  bool run(Duration limit, Task<> (Watch::*wait)(rpc::Network&)) {
    bool in_time = false;
    os::run([&](Env& env) { return supervise(env, limit, wait, in_time); });
    return in_time;
  }

  Task<> until_joined(rpc::Network& network) {
    for (const Process& process : launched_) co_await await_process(network, process);
  }

  Task<> until_serving(rpc::Network& network) {
    for (const Process& process : processes(config_)) {
      co_await await_process(network, process);
      if (!has_lost_etcd_) continue;
      throw Error(Code::kNotFound,
                  "most members of etcd have no data: run `millpond metadata recover`");
    }
    if (config_.commit_memory) co_await await_memory(network.env());
    waiting_for_ = "the cluster's health";
    // With no node or member to spare it never becomes ok, and a repair may take long.
    const bool can_be_ok = config_.nodes.size() > config_.managers.front().options.copies &&
                           config_.etcd_members.size() != 2;
    const Time deadline = network.env().now() + kReadyWithin;
    while (network.env().now() < deadline) {
      co_await refresh(network);
      if (admin::has_problem(status_, "metadata-lost")) co_return;
      if (is_whole() || (status_.health() == "degraded" && !can_be_ok)) break;
      co_await network.env().sleep(kPollInterval);
    }
  }

  const std::string& waiting_for() const { return waiting_for_; }
  const pb::ClusterStatus& status() const { return status_; }

 private:
  Task<> supervise(Env& env, Duration limit, Task<> (Watch::*wait)(rpc::Network&), bool& in_time) {
    const tls::Handshake handshake = config::handshake(config_);
    rpc::Network network(env, handshake);
    std::optional<Result<>> result;
    Condition done;
    TaskGroup tasks(env);
    tasks.spawn(deliver((this->*wait)(network), result, done));
    for (const Time deadline = env.now() + limit; !result && env.now() < deadline;) {
      co_await done.wait_until(env.now() + 4 * kPollInterval);
      for (const Process& process : launched_) {
        if (const auto cause = cause_of_death(process)) throw Error(Code::kIo, "{}", *cause);
      }
      on_wait_(waiting_for_);
    }
    in_time = result.has_value();
    if (result) unwrap(*result);
  }

  Task<> await_memory(Env& env) {
    waiting_for_ = "the caches' memory";
    const Time deadline = env.now() + kCommitsWithin;
    for (const Process& process : launched_) {
      uint64_t wanted = 0;
      if (process.role == "host") {
        const disk::Budget budget(
            config::find_own(config_, config_.hosts, "host", process.name).memory_bytes);
        wanted = budget.blocks + budget.heap();
      } else if (process.role == "node") {
        wanted = config::find_own(config_, config_.nodes, "node", process.name).cache_bytes;
        wanted -= wanted / 8;  // for segments' locations, and taken only as it fills
      }
      // The last tenth is given a moment, since not all of a setting is for the arena.
      for (uint64_t before = 0; env.now() < deadline; co_await env.sleep(kPollInterval)) {
        const uint64_t resident = os::resident_bytes_of(process.pid.value_or(0));
        if (resident >= wanted || (resident >= wanted / 10 * 9 && resident == before)) break;
        before = resident;
      }
    }
  }

  Task<> refresh(rpc::Network& network) {
    admin::Client client(network, config_.manager_addresses, 0s);
    status_ = (co_await attempt(client.call(admin::kStatus, admin::health_request())))
                  .value_or(pb::ClusterStatus());
  }

  // A host learns of a node a little after the managers do, and has no spare log until then.
  bool is_whole() const {
    return status_.health() == "ok" && std::ranges::all_of(status_.hosts(), [&](const auto& host) {
             return !host.up() || host.logs() > status_.copies();
           });
  }

  // A node with several drives runs on without it.
  bool has_failed(const node::DriveOptions& drive) const {
    return std::ranges::count(status_.problems(), drive.pool_path, &pb::Problem::drive) != 0;
  }

  bool is_listed_as_up(const Process& process) const {
    const auto is_up = [](const auto& members, const std::string& name) {
      return std::ranges::any_of(
          members, [&](const auto& each) { return each.name() == name && each.up(); });
    };
    if (process.role == "host") return is_up(status_.hosts(), process.name);
    if (process.role != "node") return true;
    return std::ranges::all_of(
        config::find_own(config_, config_.nodes, "node", process.name).drives,
        [&](const auto& drive) { return is_up(status_.nodes(), drive.name) || has_failed(drive); });
  }

  Task<> await_loss(rpc::Network& network) {
    while (!has_lost_etcd_) {
      co_await network.env().sleep(kMistakeShowsWithin);
      if (config_.etcd_members.empty()) continue;
      has_lost_etcd_ = co_await etcd::has_lost_most(network, config_.etcd_members.front().members);
    }
  }

  // Nothing can join while etcd is lost.
  Task<> await_process(rpc::Network& network, const Process& process) {
    const Promise<> ended;
    TaskGroup waits(network.env());
    waits.spawn(relay(await_joining(network, process), ended));
    waits.spawn(relay(await_loss(network), ended));
    co_await ended.get();
  }

  Task<> await_joining(rpc::Network& network, const Process& process) {
    Env& env = network.env();
    waiting_for_ = process.name;
    if (process.role == "etcd") {
      co_return co_await etcd::await_member(
          env, *std::ranges::find(config_.etcd_members, process.name, &etcd::MemberOptions::name));
    }
    // The managers may still list the previous run as up, so see this one listen.
    for (const std::string& address : process.addresses) {
      while (!co_await attempt(env.connect(address))) co_await env.sleep(kPollInterval);
    }
    while (!is_listed_as_up(process) && !admin::has_problem(status_, "metadata-lost")) {
      co_await refresh(network);
      if (!is_listed_as_up(process)) co_await env.sleep(kPollInterval);
    }
  }

  const config::Config& config_;
  std::vector<Process> launched_;
  const OnWait& on_wait_;
  std::string waiting_for_;
  pb::ClusterStatus status_;
  bool has_lost_etcd_ = false;
};

// Whether enough is running for one more process to join.
bool can_join(const std::vector<Process>& all, const Process& process) {
  const auto running = [&](std::string_view role) {
    return std::ranges::count_if(all, [&](const Process& p) { return p.role == role && p.pid; });
  };
  const auto members = std::ranges::count(all, "etcd", &Process::role);
  // A member of etcd needs a quorum of the others, or else all of them.
  if (process.role == "etcd") {
    return running("etcd") == members || 2 * (running("etcd") - 1) > members;
  }
  return 2 * running("etcd") > members && running("manager") > 0;
}

pb::ClusterStatus start_all(const config::Config& config, os::Descriptor lock,
                            process::Session session, const OnWait& on_wait) {
  std::vector<Process> launched;
  for (Process& process : processes(config)) {
    if (process.pid) continue;
    launch(config, process, session);
    launched.push_back(process);
  }
  lock = os::Descriptor();

  Watch watch(config, std::move(launched), on_wait);
  if (!watch.run(kUpLimit, &Watch::until_serving)) {
    throw Error(Code::kUnavailable, "gave up on {} after {} s: see the logs in {}",
                watch.waiting_for(), kUpLimit / 1s, (config.file.parent_path() / "logs").string());
  }
  return watch.status();
}

}  // namespace

pb::ClusterStatus up(const fs::path& dir, const Layout& layout, const OnWait& on_wait) {
  os::create_directories(dir);
  os::Descriptor lock = process::lock_directory(dir);
  const config::Config config = lay_out(dir, layout);
  if (layout.drives) reload_nodes(processes(config));
  const bool is_new = !fs::exists(processes(config).front().pid_file);
  try {
    return start_all(config, std::move(lock),
                     layout.one_session ? process::Session::kThis : process::Session::kOwn,
                     on_wait);
  } catch (const Error& error) {
    if (!is_new) {
      throw Error(error.code(), "{}\nThe others still run: `millpond dev down {}` stops them",
                  error.what(), dir.string());
    }
    down(dir);
    throw;
  }
}

bool start(const fs::path& dir, const std::string& name, const OnWait& on_wait) {
  const config::Config config = load(dir);
  os::Descriptor lock = process::lock_directory(dir);
  std::vector<Process> all = processes(config);
  const auto process = std::ranges::find(all, name, &Process::name);
  if (process == all.end()) {
    throw Error(Code::kNotFound, "no process is named '{}': `millpond dev ps {}` lists them", name,
                dir.string());
  }
  if (process->pid) return true;
  launch(config, *process, process::Session::kOwn);
  lock = os::Descriptor();
  return Watch(config, {*process}, on_wait)
      .run(can_join(all, *process) ? kStartLimit : kMistakeShowsWithin, &Watch::until_joined);
}

void down(const fs::path& dir) {
  const config::Config config = load_listed(dir);
  const os::Descriptor lock = process::lock_directory(dir);
  stop(processes(config));
}

}  // namespace millpond::dev
