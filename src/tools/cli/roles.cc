#include <future>
#include <thread>

#include "tools/cli/roles.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <cstring>

#include "manager/etcd/store.h"
#include "runtime/io/task_group.h"
#include "tools/libvirt/freeze_relay.h"
#include "tools/monitor/sites.h"

#include "host/disk/budget.h"
#include "host/role/host.h"
#include "manager/role/manager.h"
#include "runtime/os/crash_note.h"
#include "runtime/os/files.h"
#include "runtime/os/heap.h"
#include "runtime/os/log_sink.h"
#include "runtime/os/os.h"
#include "runtime/process/spawn.h"
#include "tools/api/server.h"
#include "tools/cli/node_role.h"
#include "tools/cli/output.h"
#include "tools/cli/role_startup.h"
#include "tools/config/host_sizes.h"
#include "tools/config/lasting.h"
#include "tools/config/learnt_managers.h"
#include "tools/config/secrets.h"
#include "tools/history/keeper.h"
#include "tools/offsite/backup_dispatcher.h"
#include "tools/offsite/backup_worker.h"
#include "tools/offsite/expiry.h"
#include "tools/offsite/last_points.h"
#include "tools/offsite/rewrapping.h"
#include "tools/offsite/survey.h"
#include "tools/offsite/verification.h"
#include "tools/restore/following.h"
#include "tools/setup/cluster_key.h"
#include "tools/setup/new_members.h"

namespace millpond::cli {
namespace {

[[noreturn]] void start_again() {
  process::Command words = absl::StrSplit(os::read_file("/proc/self/cmdline"), '\0');
  words.pop_back();
  spdlog::default_logger()->flush();
  process::become(words);
}

Task<> stop_request(Env& env) {
  spdlog::info("stopping on SIG{}", sigabbrev_np(co_await os::stop_signal(env)));
}

Task<> stop_node_when_told(Env& env, Remote<node::Controls> controls) {
  co_await stop_request(env);
  co_await attempt(controls.call(env, [](node::Controls& node) { return node.prepare_to_stop(); }));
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
  if (std::ranges::count(config::load_keyring(config).cluster, parsed.bytes, &tls::Key::bytes) !=
      0) {
    throw Error(Code::kInvalid, "{} holds the cluster's own key: give remote clients another",
                file);
  }
  return std::bind_front(accept_tls,
                         std::make_shared<const tls::Context>(parsed, line.substr(0, colon)));
}

cache::FilePlace examine_cache(const config::Config& listed, const std::string& name) {
  const config::Config config = config::parse(listed.text, listed.file, {.drives = false});
  host::Options host = config::find_own(config, config.hosts, "host", name);
  config::prepare_cache(host);
  return {host.cache_path, host.cache_bytes};
}

Task<cache::FilePlace> await_cache(std::shared_future<cache::FilePlace> place, Env& env) {
  while (place.wait_for(0s) != std::future_status::ready) co_await env.sleep(200ms);
  co_return place.get();
}

// A host does not wait long for the file system of its cache. A look at that cannot be cancelled,
// so nothing waits for its thread.
void find_cache(const config::Config& config, host::Options& host) {
  if (host.cache_path.empty()) return;
  const auto look = std::make_shared<std::packaged_task<cache::FilePlace()>>(
      std::bind_front(examine_cache, config, host.name));
  const std::shared_future<cache::FilePlace> place = look->get_future();
  try {
    std::thread([look] { (*look)(); }).detach();
  } catch (const std::system_error&) {
    (*look)();
  }
  if (place.wait_for(1s) != std::future_status::ready) {
    host.late_cache = std::bind_front(await_cache, place);
    return;
  }
  host.cache_path = place.get().path;
  host.cache_bytes = place.get().bytes;
}

Task<> serve_host(rpc::Network& network, host::Options options) {
  const Promise<> stop;
  TaskGroup tasks(network.env());
  tasks.spawn(relay(stop_request(network.env()), stop));
  const disk::Budget budget(options.memory_bytes);
  if (options.commit_memory) tasks.spawn(os::commit_heap(network.env(), budget.heap()));
  options.spare_memory = [most = static_cast<int64_t>(options.memory_bytes - budget.unlent())] {
    const auto resident = static_cast<int64_t>(os::resident_bytes_of(getpid()));
    return resident == 0 ? -most : most - resident;
  };
  co_await host::serve(network, std::move(options), stop);
}

Task<> serve_manager(rpc::Network& network, etcd::Options access, manager::Options options) {
  Env& env = network.env();
  const std::unique_ptr<meta::Store> store = etcd::open_store(env, access);
  co_await either(env, stop_request(env), manager::serve(network, *store, std::move(options)));
}

Task<> serve_api(rpc::Network& network, const config::Config& config, const config::Api& api) {
  const etcd::ServerCertificate pem = config::api_certificate(api, config.etcd);
  co_await api::serve(network, {.endpoint = {api.address, pem.certificate, pem.key},
                                .managers = config.manager_addresses,
                                .calls_per_second = api.calls_per_second});
}

Task<std::vector<monitor::Member>> only(monitor::Member member, Env& /*env*/) {
  co_return {std::move(member)};
}

// A core file would hold keys. No limit on its size binds a handler such as systemd-coredump.
void forbid_core_files() { CHECK(prctl(PR_SET_DUMPABLE, 0) == 0); }

// Runs a role with its metrics, and its page if it has one.
void run_monitored(Context& context, monitor::Options options,
                   const std::function<Task<>(rpc::Network&)>& role) {
  spdlog::default_logger()->sinks() = {os::make_log_sink(STDERR_FILENO)};
  spdlog::set_pattern(kLogPattern);
  options.metrics_address = context.config().metrics_addresses.at({options.role, options.name});
  context.run([&](rpc::Network& network) {
    return either(network.env(), role(network), monitor::serve(network, options));
  });
}

}  // namespace

void run_node(Context& context, const std::string& name) {
  const node::Options& options = assume(context.config(), context.config().nodes, "node", name);
  const Remote<node::Controls> controls;
  const monitor::Options monitored{
      .role = "node", .name = options.name, .members = std::bind_front(drives_of, controls)};
  run_monitored(context, monitored, [&](rpc::Network& network) {
    return either(network.env(), stop_node_when_told(network.env(), controls),
                  serve_node(network, config::locate(context.config_flag), context.config(),
                             options, controls));
  });
}

void run_host(Context& context, const std::string& name) {
  host::Options options = assume(context.config(), context.config().hosts, "host", name);
  context.host = options.name;
  options.services.emplace_back(
      std::bind_front(restore::serve_following, options.name, context.config().manager_addresses));
  if (!options.remote_address.empty()) {
    options.start_tls = load_remote_key(context.config(), options.remote_key_file);
  }
  forbid_core_files();
  // It answers the reads of a migration's destination in plain text.
  context.insist_on_encryption(tls::Encryption::kAsServer);
  make_parent(options.socket);
  options.crashed_at = os::exchange_crash_note(options.socket + ".crashed");
  options.note_learnt_managers = std::bind_front(config::note_learnt_managers, options.socket);
  find_cache(context.config(), options);
  options.services.emplace_back(offsite::make_backups);
  options.services.emplace_back(libvirt::relay_freezes);
  const auto itself = std::bind_front(only, monitor::Member{options.name, {options.address}});
  run_monitored(context, {.role = "host", .name = options.name, .members = itself},
                [&](rpc::Network& network) { return serve_host(network, options); });
}

void run_manager(Context& context, const std::string& name) {
  const config::Config& config = context.config();
  const config::Manager& manager = assume(config, config.managers, "manager", name);
  const monitor::Options monitored{.role = "manager",
                                   .name = manager.name,
                                   .page_address = manager.page_address,
                                   .manager = manager.options.address};
  const std::filesystem::path mark = config::founded_mark(config.etcd.credentials);
  manager::Options options = manager.options;
  options.was_founded = std::filesystem::exists(mark);
  options.note_founded = [mark] {
    try {
      os::write_private_file(mark, "");
    } catch (const Error&) {
      // Managers can share a folder.
      if (!std::filesystem::exists(mark)) throw;
    }
  };
  const auto memo = mark.parent_path() / fmt::format("manager-{}.memo", manager.name);
  try {
    options.memo = os::read_file(memo);
  } catch (const Error& error) {
    if (error.code() != Code::kNotFound) spdlog::warn("{}: it counts as damaged", error.what());
  }
  options.store_memo = std::bind_front(setup::replace_secret, memo);
  forbid_core_files();
  context.insist_on_encryption(tls::Encryption::kBetweenMachines);
  try {
    config::pin_master_key(config.master_key);
  } catch (const Error& error) {
    spdlog::warn("the master key has no file of its own ({}): run `millpond key pin`",
                 error.what());
  }
  os::prefer_huge_pages();
  options.services.emplace_back(std::bind_front(offsite::dispatch_backups, config.backup));
  options.has_bucket = config.backup.has_value();
  if (config.backup) {
    for (auto* chore : {offsite::keep_expiring, offsite::keep_surveying, offsite::keep_verifying,
                        offsite::keep_rewrapping, offsite::keep_finding_last_points}) {
      options.services.emplace_back(std::bind_front(chore, *config.backup));
    }
  }
  std::vector<std::string> hosts;
  std::ranges::transform(config.hosts, std::back_inserter(hosts), &host::Options::name);
  options.services.emplace_back(
      std::bind_front(restore::lead_following, config.backup, hosts, config.manager_addresses));
  const char* service = config::service_folder();
  const std::filesystem::path folder = service != nullptr ? service : config.file.parent_path();
  options.services.emplace_back(
      std::bind_front(histories::keep_histories, folder / ("history-" + manager.name)));
  bool has_grown = false;
  run_monitored(context, monitored, [&](rpc::Network& network) {
    Env& env = network.env();
    return either(env, setup::await_new_members(env, config, has_grown),
                  either(env, serve_manager(network, config.etcd, options),
                         serve_api(network, config, manager.api)));
  });
  if (has_grown) start_again();
}

}  // namespace millpond::cli
