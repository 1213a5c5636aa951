#include "tools/config/config.h"
#include "tools/config/backup.h"
#include "tools/config/etcd_room.h"
#include "tools/config/host_sizes.h"

#include <spdlog/spdlog.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <map>

#include "protocol/meta/catalog.h"
#include "runtime/base/checksum.h"
#include "runtime/os/cores.h"
#include "runtime/os/files.h"
#include "tools/config/lasting.h"
#include "tools/config/learnt_members.h"
#include "tools/config/limits.h"
#include "tools/config/nodes.h"
#include "tools/config/section.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

// Zero if the machine has no id. The id itself is not meant to leave the machine.
uint32_t machine_mark() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  return checksum(Bytes::copy(id));
}

constexpr int kPagePort = 7410;
constexpr int kManagerMetricsPort = 7411;
constexpr int kNodeMetricsPort = 7412;
constexpr int kHostMetricsPort = 7413;

// Turns the sections into a Config, and sees that no two of them listen on one address.
class Loader {
 public:
  explicit Loader(Examined examined) : examined_(std::move(examined)) {}

  Config load(const Section& root, const fs::path& file) {
    root.allow({"cluster", "etcd", "manager", "node", "host", "backup"});
    if (root.empty())
      root.refuse("", "the file sets nothing: `millpond init` or `join` writes one");
    const Section cluster = root.table("cluster");
    if (cluster.has("etcd_endpoints")) {
      cluster.refuse("etcd_endpoints",
                     "Millpond now runs etcd itself. With release 0.8.4, stop the hosts and run "
                     "`millpond metadata backup`. Then set up three members, and run `millpond "
                     "metadata recover --from`: see \"Leaving your own etcd\" in docs/etcd.md");
    }
    cluster.allow({"machine", "key_file", "copies", "encrypt", "encrypt_locally", "commit_memory",
                   "repair_delay", "etcd_ca_file", "etcd_cert_file", "etcd_key_file", "etcd_token",
                   "keep_rebuild_room", "master_key_file", "cold_after"});
    config_.file = file;
    config_.commit_memory = cluster.flag("commit_memory", service_folder() != nullptr);
    config_.machine = cluster.text("machine", machine_name());
    config_.key_file = cluster.path("key_file", "cluster.key");
    if (!cluster.flag("encrypt", true)) config_.encryption = tls::Encryption::kNever;
    if (cluster.flag("encrypt_locally", false)) config_.encryption = tls::Encryption::kAlways;

    if (root.has("backup")) config_.backup = read_backup(root.table("backup"));
    if (!examined_.cluster && !root.has("cluster") && !root.has("manager")) {
      config_.master_key.file = cluster.path("master_key_file", kMasterKeyFile);
      return std::move(config_);
    }
    read_etcd(root, cluster);
    read_master_key(cluster);
    read_managers(root, cluster);
    for (const Section& section : processes(root, "node")) add_node(section);
    const std::vector<Section> hosts = processes(root, "host");
    for (const Section& section : hosts) add_host(section, usual_host_memory(hosts.size()));
    share_cores(config_, os::usable_cores());
    return std::move(config_);
  }

 private:
  static std::vector<Section> processes(const Section& root, std::string_view role) {
    std::vector<Section> sections = root.named_tables(role);
    for (const Section& section : sections) {
      try {
        meta::check_name(section.name());
      } catch (const Error& error) {
        section.refuse("", error.what());
      }
    }
    return sections;
  }

  std::string own_address(const Section& section, std::string_view key) {
    std::string address = section.address(key);
    const auto [user, is_new] =
        users_.emplace(address, fmt::format("{} of {}", key, section.name()));
    if (!is_new) section.refuse(key, fmt::format("{} is also the {}", address, user->second));
    return address;
  }

  // The usual one is not reserved: of two processes on a machine, the second goes without it.
  static std::string http_address(const Section& section, std::string_view key, int usual_port,
                                  Wildcard wildcard) {
    if (!section.has(key)) return fmt::format("127.0.0.1:{}", usual_port);
    return section.is_off(key) ? "" : section.address(key, wildcard);
  }

  void read_metrics_address(const Section& section, const char* role, int usual_port) {
    config_.metrics_addresses[{role, section.name()}] =
        http_address(section, "metrics_address", usual_port, Wildcard::kAllowed);
  }

  void read_etcd(const Section& root, const Section& cluster) {
    config_.etcd.credentials = {.authority = cluster.path("etcd_ca_file", "certs/ca.crt"),
                                .certificate = cluster.path("etcd_cert_file", "certs/client.crt"),
                                .key = cluster.path("etcd_key_file", "certs/client.key")};
    std::vector<etcd::MemberAddress> members;
    for (const Section& section : processes(root, "etcd")) {
      section.allow({"address", "peer_address", "dir", "cert_file", "key_file"});
      members.push_back({.name = section.name(),
                         .client = own_address(section, "address"),
                         .peer = own_address(section, "peer_address")});
      const std::string stem = "certs/member-" + section.name();
      config_.etcd_members.push_back({
          .name = section.name(),
          .directory = section.path("dir"),
          .credentials = {.authority = config_.etcd.credentials.authority,
                          .certificate = section.path("cert_file", stem + ".crt"),
                          .key = section.path("key_file", stem + ".key")},
          .token = cluster.text("etcd_token", "millpond"),
      });
      config_.etcd.endpoints.push_back(members.back().client);
    }
    for (etcd::MemberOptions& member : config_.etcd_members) member.members = members;
    if (members.empty()) root.refuse("", "no member of etcd is listed: add an [etcd.NAME] table");
  }

  // Only managers have the key to etcd, and it is never renewed.
  void read_master_key(const Section& cluster) {
    config_.master_key.file = cluster.path("master_key_file", kMasterKeyFile);
    config_.master_key.cluster_key = config_.key_file;
    if (!cluster.has("master_key_file")) config_.master_key.fallback = config_.etcd.credentials.key;
  }

  void read_managers(const Section& root, const Section& cluster) {
    manager::Options shared;
    shared.master_key = std::bind_front(load_master_key, config_.master_key);
    shared.copies = cluster.integer("copies", shared.copies, kMinCopies, kMaxCopies);
    shared.repair_delay = cluster.duration("repair_delay", shared.repair_delay);
    shared.cold_after = cluster.duration("cold_after", shared.cold_after);
    if (shared.cold_after < 1s)
      cluster.refuse("cold_after",
                     "it must be at least 1s. To recompress next to nothing, say 365d");
    shared.keep_rebuild_room = cluster.flag("keep_rebuild_room", shared.keep_rebuild_room);
    for (const Section& section : processes(root, "manager")) {
      section.allow({"address", "metrics_address", "page_address", "api_address", "api_cert_file",
                     "api_key_file", "api_rate"});
      read_metrics_address(section, "manager", kManagerMetricsPort);
      shared.address = own_address(section, "address");
      shared.full_etcd_members = full_members_beside(shared.address, config_.etcd_members);
      config_.managers.push_back(
          {.name = section.name(),
           .options = shared,
           .page_address = http_address(section, "page_address", kPagePort, Wildcard::kRefused),
           .api = read_api(section)});
      config_.manager_addresses.push_back(shared.address);
    }
    if (config_.managers.empty()) {
      root.refuse("", "no manager is listed: add a [manager.NAME] table with its address");
    }
    for (Manager& each : config_.managers) each.options.managers = config_.manager_addresses;
  }

  void add_node(const Section& section) {
    section.allow({"address", "drive", "log_address", "pool_address", "log", "pool", "log_size",
                   "pool_size", "cache", "shards", "destage_limit", "domain", "metrics_address"});
    read_metrics_address(section, "node", kNodeMetricsPort);
    node::Options node{.name = section.name(), .managers = config_.manager_addresses};
    node.domain = section.text("domain", config_.machine);
    const bool has_first_drive = !section.has("drive") || section.has("log") || section.has("pool");
    const std::string log_address = has_first_drive ? own_address(section, "log_address") : "";
    read_drives(section, node, log_address,
                has_first_drive ? own_address(section, "pool_address") : "", examined_);
    node.shards = section.integer("shards", 0, 1, node::kMaxShards);
    node.cache_bytes = section.size("cache", node.cache_bytes);
    node.commit_memory = config_.commit_memory;
    node.destage_limit = section.size("destage_limit", node.destage_limit);
    config_.nodes.push_back(std::move(node));
  }

  // systemd names the folder, so a host that the package runs has a cache without being told.
  void read_cache(const Section& section, host::Options& host) const {
    host.cache_bytes = section.size("cache_size", 0, 2 * kMiB);
    if (!section.has("cache")) {
      const char* folder = service_folder();
      if (folder != nullptr) host.cache_path = fs::path(folder) / ("cache-" + host.name);
      return;
    }
    if (section.is_off("cache")) return;
    host.cache_path = store_path(section, "cache", "cache-" + host.name, examined_.caches);
    // A drive that was not examined may be that very file.
    const auto is_cache = [&](const fs::path& path) {
      return path == host.cache_path || path.parent_path() == host.cache_path;
    };
    for (const node::Options& node : config_.nodes) {
      for (const node::DriveOptions& drive : node.drives) {
        if (is_cache(drive.log_path) || is_cache(drive.pool_path)) {
          section.refuse("cache", fmt::format("node {} stores data there", node.name));
        }
      }
    }
  }

  void add_host(const Section& section, uint64_t usual_memory) {
    // Files of version 0.2 may set destage_pace, which now follows the load by itself.
    section.allow({"address", "socket", "socket_group", "memory", "cache", "cache_size",
                   "destage_pace", "remote_address", "remote_key_file", "metrics_address",
                   "open_by_name", "confirm_reads", "short_queues", "loops", "credential_file"});
    read_metrics_address(section, "host", kHostMetricsPort);
    host::Options host{.name = section.name(), .managers = config_.manager_addresses};
    host.machine = machine_mark();
    host.address = own_address(section, "address");
    host.socket = section.path("socket", kUsualSocket);
    if (host.socket.size() > kMaxSocketPath) {
      section.refuse("socket",
                     fmt::format("{} is longer than the {} bytes that a unix socket allows",
                                 host.socket, kMaxSocketPath));
    }
    host.socket_group = section.text("socket_group", "");
    if (section.has("credential_file"))
      config_.credential_files[host.name] = section.path("credential_file");
    if (section.flag("open_by_name", false)) section.refuse("open_by_name", kNoPlainNames);
    if (section.has("remote_address")) {
      host.remote_address = own_address(section, "remote_address");
      host.remote_key_file = section.path("remote_key_file");
    }
    host.memory_bytes = section.size("memory", usual_memory, kMiB);
    host.commit_memory = config_.commit_memory;
    host.confirm_reads = section.flag("confirm_reads", host.confirm_reads);
    if (section.flag("short_queues", false)) spdlog::warn("`short_queues` does nothing: remove it");
    const size_t usual_loops = host::most_loops_for(os::usable_cores(), host.memory_bytes);
    host.loops.most = section.integer("loops", static_cast<int64_t>(usual_loops), 1, 64);
    if (std::getenv("MILLPOND_TEST_LOOPS") != nullptr) host.loops.spread_for_tests();
    if (std::getenv("MILLPOND_TEST_STAY") != nullptr) host.unused_stay = 24h;
    read_cache(section, host);
    config_.hosts.push_back(std::move(host));
  }

  Examined examined_;
  Config config_;
  std::map<std::string, std::string> users_;  // by address
};

static_assert(kMaxSocketPath == sizeof(sockaddr_un::sun_path) - 1);

}  // namespace

std::string machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  CHECK(gethostname(name.data(), name.size() - 1) == 0);
  const std::string_view full = name.data();
  return std::string(full.substr(0, full.find('.')));
}

fs::path locate(const std::string& flag) {
  if (!flag.empty()) return flag;
  const char* variable = std::getenv("MILLPOND_CONFIG");
  return variable != nullptr && *variable != '\0' ? variable : "/etc/millpond/millpond.toml";
}

Config load(const fs::path& file, Examined examined) {
  std::string text;
  try {
    text = os::read_file(file);
  } catch (const Error& error) {
    if (error.code() == Code::kDenied) throw Error(error.code(), "{}. Try sudo", error.what());
    throw Error(error.code(),
                "{}. Name the cluster's millpond.toml with --config or $MILLPOND_CONFIG",
                error.what());
  }
  return parse(with_learnt_members(file, std::move(text)), file, std::move(examined));
}

Config parse(std::string_view text, const fs::path& file, Examined examined) {
  const fs::path absolute = fs::weakly_canonical(fs::absolute(file));
  require_shallow(text, absolute);
  try {
    const toml::table table = toml::parse(text);
    Config config = Loader(std::move(examined)).load(Section(table, absolute), absolute);
    config.text = text;
    return config;
  } catch (const toml::parse_error& error) {
    throw Error(Code::kInvalid, "{}, line {}: {}", absolute.string(), error.source().begin.line,
                error.description());
  }
}

tls::Keyring load_keyring(const Config& config, const std::string& host) {
  std::error_code unknown;
  const bool lacks_key = !fs::exists(config.key_file, unknown) && !unknown;
  const auto own = config.credential_files.find(host.empty() && lacks_key ? config.machine : host);
  if (own == config.credential_files.end()) return {.cluster = tls::Key::load_all(config.key_file)};
  const auto& [name, file] = *own;
  tls::Credential credential = tls::Credential::load(file);
  if (credential.holder.host != name) {
    throw Error(Code::kInvalid, "{} is the credential of {}, and not of {}", file,
                credential.holder.host, name);
  }
  return {.credential = std::move(credential)};
}

tls::Handshake handshake(const Config& config, const std::string& host) {
  return tls::Handshake(load_keyring(config, host), config.encryption);
}

void require_no_missing_device(const fs::path& path) {
  const std::string& text = path.native();
  if (text.starts_with("/dev/") && !text.starts_with("/dev/shm/") && !fs::exists(path)) {
    throw Error(Code::kNotFound, "there is no device {}", text);
  }
}

}  // namespace millpond::config
