#include "tools/cli/node_role.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "runtime/os/block_device.h"
#include "runtime/os/blocking.h"
#include "tools/cli/drive_list.h"
#include "tools/cli/role_startup.h"
#include "tools/config/lasting.h"

namespace millpond::cli {
namespace {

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

void prepare_places(const std::filesystem::path& config_file, const node::DriveOptions& drive) {
  const std::string note = note_of_mounts(config_file, drive);
  for (const std::string& path : {drive.log_path, drive.pool_path}) {
    config::require_mounted(path, note);
    config::require_no_missing_device(path);
    os::require_small_sectors(path);
    make_parent(path);
    config::require_outlasting_boot(path, config_file);
  }
  try {
    config::note_mounts({drive.log_path, drive.pool_path}, note);
  } catch (const Error& error) {
    if (error.code() == Code::kUnavailable) throw;
    spdlog::warn("drive {} cannot note its mounts: {}", drive.name, error.what());
  }
}

Task<> prepare_drive(Env& env, DriveList& list, std::filesystem::path config_file,
                     node::DriveOptions drive) {
  co_await os::run_blocking(env, std::bind_front(prepare_places, config_file, drive));
  co_await list.require_current(std::move(drive));
}

}  // namespace

Task<> serve_node(rpc::Network& network, std::filesystem::path file, config::Config config,
                  node::Options options, Remote<node::Controls> controls) {
  DriveList list(network.env(), std::move(file), config, options.name);
  options.before_opening =
      std::bind_front(prepare_drive, std::ref(network.env()), std::ref(list), config.file);
  co_await list.read();
  options.drives = list.drives();
  options.awaits_more_drives = list.awaits_more();
  TaskGroup reloads(network.env());
  reloads.spawn(list.follow(controls));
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
