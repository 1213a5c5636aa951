#include "tools/dev/layout.h"

#include "runtime/os/files.h"
#include "tools/config/draft.h"
#include "tools/config/host_sizes.h"
#include "tools/config/quantities.h"
#include "tools/config/secrets.h"
#include "tools/config/serials.h"
#include "tools/dev/ports.h"
#include "tools/dev/processes.h"

namespace millpond::dev {
namespace {

namespace fs = std::filesystem;
using config::exact_size;
using config::random_word;

constexpr const char* kFileName = "millpond.toml";
constexpr const char* kPreamble =
    "# A cluster on one machine. `millpond dev up` adds to this file.";

// Brings a Draft from the `old` configuration, which is empty for a new cluster, to a Layout.
class Planner {
 public:
  Planner(const fs::path& dir, const config::Config& old, const Layout& layout)
      : dir_(dir),
        old_(old),
        layout_(layout),
        ports_(dir),
        draft_(dir / kFileName, is_new() ? kPreamble : os::read_file(old.file)) {}

  void save() {
    for (const Process& process : processes(old_)) {
      for (const std::string& address : process.addresses) ports_.keep(address);
    }
    plan_cluster();
    for (const std::string& name : new_names("etcd", old_.etcd_members.size(), layout_.etcd, 3)) {
      draft_.add("etcd", name,
                 {{"address", ports_.take()}, {"peer_address", ports_.take()}, {"dir", name}});
    }
    for (const std::string& name :
         new_names("manager", old_.managers.size(), layout_.managers, 1)) {
      draft_.add("manager", name,
                 {{"address", ports_.take()},
                  {"metrics_address", ports_.take()},
                  {"page_address", ports_.take()},
                  {"api_address", ports_.take()}});
    }
    plan_nodes();
    plan_hosts();
    draft_.save();
  }

 private:
  bool is_new() const { return old_.managers.empty(); }

  std::vector<std::string> new_names(std::string_view role, size_t present,
                                     std::optional<int> wanted, int usual) const {
    std::vector<std::string> names;
    const size_t total = wanted.value_or(is_new() ? usual : 0);
    for (size_t i = present; i < total; ++i) names.push_back(fmt::format("{}{}", role, i));
    return names;
  }

  void require_unchanged(std::string_view flag, std::optional<int> wanted, size_t present) const {
    if (wanted && std::cmp_not_equal(*wanted, present)) {
      throw Error(Code::kInvalid,
                  "{} was made with {} {}, which cannot change: use a new directory", dir_.string(),
                  flag, present);
    }
  }

  void plan_cluster() {
    if (is_new()) {
      draft_.add("cluster", "",
                 {{"copies", copies()},
                  {"etcd_token", random_word()},
                  {"master_key_file", config::kMasterKeyFile}});
    } else {
      require_unchanged("--copies", layout_.copies, old_.managers.front().options.copies);
      require_unchanged("--etcd", layout_.etcd, old_.etcd_members.size());
      require_unchanged("--managers", layout_.managers, old_.managers.size());
    }
    if (layout_.commit_memory) draft_.set("cluster", "", {"commit_memory", *layout_.commit_memory});
    if (layout_.tls) draft_.set("cluster", "", {"encrypt_locally", *layout_.tls});
    if (layout_.cold_after) {
      draft_.set("cluster", "", {"cold_after", fmt::format("{}ms", *layout_.cold_after / 1ms)});
    }
    if (layout_.repair_delay) {
      draft_.set("cluster", "", {"repair_delay", fmt::format("{}ms", *layout_.repair_delay / 1ms)});
    }
  }

  int copies() const { return layout_.copies.value_or(config::kMinCopies); }

  void adjust(const char* role, const std::string& name, const char* key,
              std::optional<uint64_t> wanted, uint64_t present) {
    if (wanted && *wanted != present) draft_.set(role, name, {key, exact_size(*wanted)});
  }

  // They take their sizes from the node's table.
  void add_drives(const std::string& node, const std::vector<node::DriveOptions>& present,
                  size_t wanted) {
    for (size_t number = 1, count = present.size(); count < wanted; ++number) {
      const std::string name = fmt::format("{}.{}", node, number);
      if (std::ranges::count(present, name, &node::DriveOptions::name) != 0) continue;
      draft_.add_drive(node, std::to_string(number),
                       {{"path", fmt::format("{}/drive{}/", node, number)}});
      ++count;
    }
  }

  void plan_nodes() {
    for (const node::Options& node : old_.nodes) {
      adjust("node", node.name, "destage_limit", layout_.destage_limit, node.destage_limit);
      adjust("node", node.name, "cache", layout_.node_cache_bytes, node.cache_bytes);
      add_drives(node.name, node.drives, layout_.drives.value_or(0));
    }
    const node::Options model = old_.nodes.empty() ? node::Options() : old_.nodes.front();
    const node::DriveOptions drive = model.drives.empty() ? node::DriveOptions() : model.drives[0];
    for (const std::string& name :
         new_names("node", old_.nodes.size(), layout_.nodes, copies() + 1)) {
      draft_.add(
          "node", name,
          {{"log_address", ports_.take()},
           {"pool_address", ports_.take()},
           {"metrics_address", ports_.take()},
           {"domain", name},
           {"log", name + "/log"},
           {"pool", name + "/pool"},
           {"log_size", exact_size(layout_.log_bytes.value_or(drive.log_bytes))},
           {"pool_size", exact_size(layout_.pool_bytes.value_or(drive.pool_bytes))},
           {"cache", exact_size(layout_.node_cache_bytes.value_or(model.cache_bytes))},
           {"destage_limit", exact_size(layout_.destage_limit.value_or(model.destage_limit))}});
      add_drives(name, {drive}, layout_.drives ? *layout_.drives : model.drives.size());
    }
  }

  // Outside the host's own directory, which people copy and wipe.
  std::string socket_for(const std::string& name) const {
    const fs::path near = fs::path("run") / (name + ".sock");
    const std::string path = dir_ / near;
    // QEMU 10 cannot take these in a URI, even escaped.
    const bool fits_uri = path.find_first_of("%&") == std::string::npos;
    if (fits_uri && path.size() <= config::kMaxSocketPath) return near;
    return user_directory() / fmt::format("{}-{}.sock", random_word(), name);
  }

  void set_cache(const std::string& host, uint64_t bytes) {
    draft_.set("host", host, {"cache", bytes == 0 ? "off" : host + "/cache"});
    if (bytes != 0) draft_.set("host", host, {"cache_size", exact_size(bytes)});
  }

  // New hosts get their share of the machine, or what the first host has if that is less.
  void plan_hosts() {
    for (const host::Options& host : old_.hosts) {
      adjust("host", host.name, "memory", layout_.host_memory_bytes, host.memory_bytes);
      if (layout_.host_cache_bytes) set_cache(host.name, *layout_.host_cache_bytes);
    }
    const std::vector<std::string> names = new_names("host", old_.hosts.size(), layout_.hosts, 2);
    if (names.empty()) return;
    const uint64_t all = old_.hosts.size() + names.size();
    uint64_t memory = host_memory_share(all);
    uint64_t cache = std::min(round_down(config::free_bytes(dir_) / 4 / all, 64 * kMiB), 16 * kGiB);
    if (!old_.hosts.empty()) {
      const host::Options& first = old_.hosts.front();
      memory = std::min(memory, first.memory_bytes);
      cache = first.cache_path.empty() ? 0 : std::min(cache, first.cache_bytes);
    }
    for (const std::string& name : names) {
      draft_.add("host", name,
                 {{"address", ports_.take()},
                  {"metrics_address", ports_.take()},
                  {"socket", socket_for(name)},
                  {"credential_file", name + ".credential"},
                  {"memory", exact_size(layout_.host_memory_bytes.value_or(memory))}});
      set_cache(name, layout_.host_cache_bytes.value_or(cache));
    }
  }

  const fs::path& dir_;
  const config::Config& old_;
  const Layout& layout_;
  Ports ports_;
  config::Draft draft_;
};

config::Config load_examined(const fs::path& dir, config::Examined examined) {
  if (!fs::exists(dir / kFileName)) {
    throw Error(Code::kNotFound, "{0} holds no cluster: `millpond dev up {0}` makes one",
                dir.string());
  }
  config::Config config = config::load(dir / kFileName, std::move(examined));
  if (!config.manager_addresses.front().starts_with(kLoopback)) {
    throw Error(Code::kInvalid,
                "{} was not made by `millpond dev up`: its manager is not on loopback",
                config.file.string());
  }
  // Sockets may lie there, and a reboot empties /tmp.
  user_directory();
  return config;
}

}  // namespace

uint64_t host_memory_share(size_t hosts) {
  return std::clamp(round_down(config::machine_memory() / 2 / hosts, 256 * kMiB), kGiB, 8 * kGiB);
}

config::Config load(const fs::path& dir) { return load_examined(dir, {}); }

config::Config load_listed(const fs::path& dir) {
  return load_examined(dir, {.drives = false, .caches = false});
}

config::Config lay_out(const fs::path& dir, const Layout& layout) {
  const bool is_new = !fs::exists(dir / kFileName);
  const int copies = layout.copies.value_or(config::kMinCopies);
  if (is_new && layout.nodes && *layout.nodes < copies) {
    throw Error(Code::kInvalid, "{0} copies need at least --nodes {0}", copies);
  }
  const config::Config old = is_new ? config::Config() : load(dir);
  if (is_new) config::create_master_key({.file = dir / config::kMasterKeyFile});
  Planner(fs::canonical(dir), old, layout).save();
  config::Config config = load(dir);
  config::create_root_secrets(config);
  config::issue_missing_certificates(config);
  std::optional<uint64_t> serial;
  for (const auto& [host, file] : config.credential_files) {
    if (fs::exists(file)) continue;
    if (!serial && !is_new) serial = config::ask_for_serial(config);
    if (!serial) serial = config::guess_serial(config);
    os::write_private_file(file, config::issue_credential(config, host, *serial));
  }
  return config;
}

}  // namespace millpond::dev
