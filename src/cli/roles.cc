#include "cli/roles.h"

#include <fcntl.h>

#include <poll.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "cli/output.h"
#include "etcd/store.h"
#include "io/task_group.h"
#include "monitor/sites.h"
#include "os/descriptor.h"
#include "os/files.h"
#include "os/os.h"
#include "process/spawn.h"

namespace millpond::cli {
namespace {

namespace fs = std::filesystem;

// Finds the process to be, and starts its log.
template <class Options>
const Options& assume(const config::Config& config, const std::vector<Options>& listed,
                      std::string_view role, const std::string& name) {
  const Options& own = config::find_own(config, listed, role, name);
  spdlog::set_level(spdlog::level::info);
  spdlog::cfg::load_env_levels();
  spdlog::info("starting {} {}, millpond " MILLPOND_VERSION, role, own.name);
  return own;
}

void make_parent(const fs::path& path) {
  const fs::path parent = path.parent_path();
  if (fs::exists(parent)) return;
  make_parent(parent);
  fs::create_directory(parent);
  os::sync_parent(parent);
}

Task<> settle(Task<> task, Promise<> promise) {
  const Result<> result = co_await attempt(std::move(task));
  result ? promise.set() : promise.fail(result.error());
}

// Cancels the other task when one ends.
Task<> either(Env& env, Task<> one, Task<> other) {
  const Promise<> ended;
  TaskGroup tasks(env);
  tasks.spawn(settle(std::move(one), ended));
  tasks.spawn(settle(std::move(other), ended));
  co_await ended.get();
}

Task<> stop_request(Env& env) {
  spdlog::info("stopping on SIG{}", sigabbrev_np(co_await os::stop_signal(env)));
}

Task<std::unique_ptr<Stream>> accept_tls(std::shared_ptr<const tls::Context> context,
                                         std::unique_ptr<Stream> stream) {
  co_return co_await context->accept(std::move(stream));
}

// The file is the one that QEMU and libnbd read.
nbd::StartTls load_remote_key(const config::Config& config, const std::string& file) {
  const std::string line = os::read_private_file(file);
  const size_t colon = line.find(':');
  const auto key = colon == 0 || colon == std::string::npos ? "" : line.substr(colon + 1);
  tls::Key parsed;
  try {
    parsed = tls::Key::from_hex(key);
  } catch (const Error&) {
    throw Error(Code::kInvalid, "{} must be one line: a name, a colon and 64 hexadecimal digits",
                file);
  }
  if (parsed.bytes == tls::Key::load(config.key_file).bytes) {
    throw Error(Code::kInvalid, "{} holds the cluster's own key: give remote clients another",
                file);
  }
  return std::bind_front(accept_tls,
                         std::make_shared<const tls::Context>(parsed, line.substr(0, colon)));
}

Task<> serve_host(rpc::Network& network, host::Options options) {
  const Promise<> stop;
  TaskGroup tasks(network.env());
  tasks.spawn(settle(stop_request(network.env()), stop));
  co_await host::serve(network, std::move(options), stop);
}

Task<> serve_manager(rpc::Network& network, etcd::Options access, manager::Options options) {
  Env& env = network.env();
  const std::unique_ptr<meta::Store> store = etcd::open_store(env, std::move(access));
  co_await either(env, stop_request(env), manager::serve(network, *store, std::move(options)));
}

// Runs a role with its metrics, and its page if it has one.
void run_monitored(Context& context, monitor::Options options,
                   const std::function<Task<>(rpc::Network&)>& role) {
  options.metrics_address = context.config().metrics_addresses.at({options.role, options.name});
  context.run([&](rpc::Network& network) {
    return either(network.env(), role(network), monitor::serve(network, options));
  });
}

Task<> readable(Env& env, int fd) { co_await os::wait_ready(env, fd, POLLIN); }

// Exists once the member has voted. It lies outside the member's data, so that a member whose data
// is lost does not take itself for the founder of a new, empty cluster.
fs::path founded_mark(const etcd::MemberOptions& member) {
  return fs::path(member.credentials.certificate).replace_extension(".founded");
}

Task<> promote(Env& env, etcd::MemberOptions member) {
  co_await etcd::await_member(env, member);
  if (!fs::exists(founded_mark(member))) os::write_private_file(founded_mark(member), "");
}

// Leaves a process behind that, once the result is closed, sees the member through to its vote. It
// ends with the member. Call this before any thread is started.
os::Descriptor fork_promoter(const etcd::MemberOptions& member) {
  const os::Descriptor self(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  std::array<int, 2> ends{};
  const pid_t child = self && pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (child < 0) throw Error(Code::kIo, "cannot start a process: {}", std::strerror(errno));
  if (child > 0) {
    waitpid(child, nullptr, 0);
    close(ends[0]);
    return os::Descriptor(ends[1]);
  }
  // etcd would never reap a child, so this is left to a grandchild.
  if (fork() != 0) _exit(0);
  close(ends[1]);
  char nothing = 0;
  std::ignore = read(ends[0], &nothing, 1);
  try {
    os::run([&](Env& env) { return either(env, readable(env, self.get()), promote(env, member)); });
  } catch (const std::exception& error) {
    complain(error.what());
  }
  _exit(0);
}

Task<> prepare_etcd(Env& env, etcd::MemberOptions member, process::Command& command) {
  std::ranges::copy(co_await etcd::prepare_member(env, std::move(member)),
                    std::back_inserter(command));
}

}  // namespace

void run_node(Context& context, const std::string& name) {
  const node::Options& options = assume(context.config(), context.config().nodes, "node", name);
  for (const std::string& path : {options.log_path, options.pool_path}) {
    config::require_no_missing_device(path);
    make_parent(path);
  }
  const monitor::Options monitored{
      .role = "node", .name = options.name, .members = {options.log_address, options.pool_address}};
  run_monitored(context, monitored, [&](rpc::Network& network) {
    return either(network.env(), stop_request(network.env()), node::serve(network, options));
  });
}

void run_host(Context& context, const std::string& name) {
  host::Options options = assume(context.config(), context.config().hosts, "host", name);
  if (!options.remote_address.empty()) {
    options.start_tls = load_remote_key(context.config(), options.remote_key_file);
  }
  make_parent(options.socket);
  run_monitored(context, {.role = "host", .name = options.name, .members = {options.address}},
                [&](rpc::Network& network) { return serve_host(network, options); });
}

void run_manager(Context& context, const std::string& name) {
  const config::Config& config = context.config();
  const config::Manager& manager = assume(config, config.managers, "manager", name);
  const monitor::Options monitored{.role = "manager",
                                   .name = manager.name,
                                   .page_address = manager.page_address,
                                   .manager = manager.options.address};
  run_monitored(context, monitored, [&](rpc::Network& network) {
    return serve_manager(network, config.etcd, manager.options);
  });
}

void run_etcd(Context& context, const std::string& name) {
  etcd::MemberOptions member =
      assume(context.config(), context.config().etcd_members, "etcd", name);
  member.founding = !fs::exists(founded_mark(member));
  make_parent(member.directory);
  const os::Descriptor closed_by_exec = fork_promoter(member);
  process::Command command{"etcd"};
  os::run([&](Env& env) { return prepare_etcd(env, member, command); });
  // By default the Go runtime spends much of a storm collecting a small heap, on every core.
  setenv("GOGC", "400", 0);
  setenv("GOMAXPROCS", "4", 0);
  process::become(command);
}

}  // namespace millpond::cli
