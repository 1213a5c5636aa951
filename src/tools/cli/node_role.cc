#include "tools/cli/node_role.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "runtime/os/os.h"
#include "tools/cli/role_startup.h"
#include "tools/config/lasting.h"

namespace millpond::cli {
namespace {

// A device has no size to set. The node itself reads the label of a drive that is divided.
void note_unmet_sizes(node::DriveOptions& drive) {
  if (drive.pool_path == drive.log_path) return;
  const auto check = [&](std::string_view key, const std::string& path, uint64_t wanted) {
    std::error_code not_a_file;
    const uint64_t size = std::filesystem::file_size(path, not_a_file);
    if (!not_a_file) drive.note_size(key, path, wanted, size);
  };
  check("log_size", drive.log_path, drive.log_bytes);
  check("pool_size", drive.pool_path, drive.pool_bytes);
}

// What fails here fails again when the drive is opened, and then stops only that drive.
void prepare(std::vector<node::DriveOptions>& drives) {
  for (node::DriveOptions& drive : drives) {
    try {
      for (const std::string& path : {drive.log_path, drive.pool_path}) {
        config::require_no_missing_device(path);
        make_parent(path);
      }
    } catch (const Error& error) {
      if (drives.size() == 1) throw;
      spdlog::warn("{}", error.what());
    }
    note_unmet_sizes(drive);
  }
}

// The pool's folder comes last, since it may be on the very file system that is missing.
std::string note_of_mounts(const std::filesystem::path& config_file,
                           const node::DriveOptions& drive) {
  const char* service = config::service_folder();
  const std::filesystem::path folder =
      service != nullptr ? service : absolute(config_file).parent_path();
  const std::filesystem::path note = folder / (drive.name + ".mounts");
  if (access(folder.c_str(), W_OK) == 0) return note;
  std::error_code ignored;
  return std::filesystem::is_block_file(drive.pool_path, ignored) ? note.string()
                                                                  : drive.pool_path + ".mounts";
}

void check_mounts(const std::filesystem::path& config_file, const node::DriveOptions& drive) {
  try {
    config::require_mounted({drive.log_path, drive.pool_path}, note_of_mounts(config_file, drive));
  } catch (const Error& error) {
    if (error.code() == Code::kUnavailable) throw;
    spdlog::warn("drive {} cannot note its mounts: {}", drive.name, error.what());
  }
}

Task<> reload_when_told(Env& env, std::filesystem::path file, std::string name,
                        Remote<node::Controls> controls) {
  while (true) {
    co_await os::reload_signal(env);
    try {
      // A file system that hangs must not hold up the heartbeat.
      auto drives = co_await compute(env, [file, name] {
        const config::Config config = config::load(file);
        node::Options node = config::find_own(config, config.nodes, "node", name);
        prepare(node.drives);
        return node.drives;
      });
      spdlog::info("taking the drives from {} again", file.string());
      co_await controls.call_once_served(
          env, [drives = std::move(drives)](node::Controls& node) { node.set_drives(drives); });
    } catch (const Error& error) {
      spdlog::error("the drives stay as they are: {}", error.what());
    }
  }
}

}  // namespace

Task<> serve_node(rpc::Network& network, std::filesystem::path config_file, node::Options options,
                  Remote<node::Controls> controls) {
  prepare(options.drives);
  options.before_opening = std::bind_front(check_mounts, config_file);
  TaskGroup reloads(network.env());
  reloads.spawn(reload_when_told(network.env(), std::move(config_file), options.name, controls));
  co_await node::serve(network, std::move(options), controls);
}

Task<std::vector<monitor::Member>> drives_of(Remote<node::Controls> controls, Env& env) {
  std::vector<monitor::Member> members;
  for (const pb::Node& drive :
       co_await controls.call(env, [](node::Controls& node) { return node.records(); })) {
    std::vector addresses{drive.log_address(), drive.pool_address()};
    // What the shards count goes to the first drive.
    if (members.empty()) std::ranges::copy(drive.shard_addresses(), std::back_inserter(addresses));
    members.push_back({drive.name(), std::move(addresses)});
  }
  co_return members;
}

}  // namespace millpond::cli
