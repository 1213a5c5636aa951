#include "tools/config/nodes.h"

#include <algorithm>
#include <map>

#include "node/role/division.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/address.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMostUsualShards = 16;

// What `section` leaves out comes from the node's table.
void read_sizes(const Section& node, const Section& section, node::DriveOptions& drive) {
  const auto size = [&](std::string_view key, uint64_t fallback) {
    return section.size(key, node.size(key, fallback, kMiB), kMiB);
  };
  drive.pool_bytes = size("pool_size", drive.pool_bytes);
  const bool is_divided = drive.log_path == drive.pool_path;
  drive.log_bytes =
      size("log_size", is_divided ? 0 : std::max(kGiB, node::usual_log_bytes(drive.pool_bytes)));
}

node::DriveOptions first_drive(const Section& section, bool examine) {
  node::DriveOptions drive{.name = section.name(),
                           .log_path = store_path(section, "log", "log", examine),
                           .pool_path = store_path(section, "pool", "pool", examine)};
  if (drive.log_path == drive.pool_path) {
    section.refuse("pool",
                   "the log is there too. They can share a directory (end it with '/' if it does "
                   "not exist yet). To divide one device, name it in a [node.NAME.drive.1] table");
  }
  read_sizes(section, section, drive);
  return drive;
}

std::string drive_name(const Section& node, const Section& drive) {
  return fmt::format("{}.{}", node.name(), drive.name());
}

node::DriveOptions named_drive(const Section& node, const Section& section, bool examine) {
  section.allow({"path", "log", "log_size", "pool_size"});
  node::DriveOptions drive{
      .name = drive_name(node, section),
      .log_path = store_path(section, section.has("log") ? "log" : "path", "log", examine),
      .pool_path = store_path(section, "path", "pool", examine)};
  try {
    meta::check_name(drive.name);
  } catch (const Error& error) {
    section.refuse("", error.what());
  }
  read_sizes(node, section, drive);
  return drive;
}

// Many nodes may share the loopback address, and no firewall stands there.
std::string usual_address(const std::string& pool_address) {
  const std::string host = host_of(pool_address);
  const bool is_loopback = host.starts_with("127.") || host == "::1" || host == "localhost";
  return fmt::format("{}:{}", bracketed(host), is_loopback ? 0 : node::kUsualFirstPort);
}

}  // namespace

std::string store_path(const Section& section, std::string_view key, std::string_view file,
                       bool examine) {
  const fs::path path = section.path(key);
  std::error_code unreadable;
  return !examine || !path.has_filename() || fs::is_directory(path, unreadable) ? path / file
                                                                                : path;
}

void read_drives(const Section& section, node::Options& node, const std::string& log_address,
                 const std::string& pool_address, const Examined& examined) {
  const auto examines = [&](const std::string& name) {
    return examined.drives || examined.named_drives.contains(name);
  };
  std::map<fs::path, std::string> users;
  const auto add = [&](const Section& from, node::DriveOptions drive) {
    for (const std::string& path : {drive.log_path, drive.pool_path}) {
      std::error_code unreadable;
      const fs::path real =
          examines(drive.name) ? fs::weakly_canonical(path, unreadable) : fs::path(path);
      const auto user = users.emplace(unreadable ? fs::path(path) : real, drive.name).first;
      if (user->second != drive.name) {
        from.refuse("", fmt::format("{} is also a part of drive {}", path, user->second));
      }
    }
    node.drives.push_back(std::move(drive));
  };
  if (!pool_address.empty()) {
    add(section, first_drive(section, examines(section.name())));
    node.drives.back().log_address = log_address;
    node.drives.back().pool_address = pool_address;
  }
  for (const Section& drive : section.named_tables("drive"))
    add(drive, named_drive(section, drive, examines(drive_name(section, drive))));
  const bool has_default = !pool_address.empty() && !section.has("address");
  node.address = has_default ? usual_address(pool_address) : section.text("address");
  if (!has_default && node.address != "127.0.0.1:0") node.address = section.address("address");
}

void share_cores(Config& config, uint32_t cores) {
  for (node::Options& node : config.nodes) {
    const auto is_beside = [&](const auto& role) {
      return host_of(role.address) == host_of(node.address);
    };
    const uint32_t for_nodes = std::ranges::any_of(config.hosts, is_beside) ? cores / 2 : cores;
    const uint32_t share = for_nodes / std::ranges::count_if(config.nodes, is_beside);
    if (node.shards == 0) node.shards = std::clamp(share / 2, 1U, kMostUsualShards);
    node.thread_pairs = std::max(share / 3, 1U);
  }
}

}  // namespace millpond::config
