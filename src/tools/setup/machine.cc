#include "tools/setup/machine.h"

#include <grp.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <fstream>
#include <regex>

#include "node/role/division.h"
#include "runtime/base/address.h"
#include "runtime/base/wording.h"
#include "runtime/os/block_device.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "tools/config/config.h"
#include "tools/config/host_sizes.h"
#include "tools/config/lasting.h"
#include "tools/config/limits.h"
#include "tools/config/quantities.h"

namespace millpond::setup {
namespace {

namespace fs = std::filesystem;
using config::Setting;

os::Endpoint resolve(const std::string& address) {
  return os::Endpoint::resolve(address, os::Endpoint::Lookup::kNames).front();
}

os::Descriptor datagram_socket(const os::Endpoint& endpoint) {
  return os::Descriptor(socket(endpoint.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

// `share` of the free space where `path` will be.
uint64_t room_at(const fs::path& path, double share) {
  const auto room =
      static_cast<uint64_t>(share * static_cast<double>(config::free_bytes(fs::absolute(path))));
  return round_down(room, room > 4 * kGiB ? kGiB : kMiB);
}

// The size that was `asked` for, or else as much of `room` as one file at `path` can hold.
uint64_t file_size_at(const fs::path& path, std::optional<uint64_t> asked, uint64_t room) {
  const uint64_t most = config::largest_file(fs::absolute(path));
  if (asked.value_or(room) <= most) return asked.value_or(room);
  const std::string limit =
      fmt::format("a file at {} can hold only {}", path.string(), config::exact_size(most));
  const std::string_view remedy = "give --drives several directories of that file system";
  if (asked) {
    throw Error(Code::kInvalid, "{}: lower --pool-size or --log-size, or {}", limit, remedy);
  }
  spdlog::warn("{}, so {} stays unused. To use it, {}", limit, human_size(room - most), remedy);
  return most;
}

dev_t file_system_of(fs::path path) {
  struct stat status{};
  for (path = fs::absolute(path); stat(path.c_str(), &status) != 0;) path = path.parent_path();
  return status.st_dev;
}

Setting size_setting(std::string key, uint64_t bytes) {
  return {std::move(key), config::exact_size(bytes), "when it is first made"};
}

// What an operator names, and does not exist yet, is to be a directory. Were it a file, the folder
// around it would have to be given to the user `millpond`.
fs::path as_named(const fs::path& path) {
  return fs::absolute(!fs::exists(path) || fs::is_directory(path) ? path / "" : path);
}

// A device is used whole.
void add_log_and_pool(std::vector<Setting>& settings, const Machine& machine) {
  const fs::path log =
      machine.log.empty() ? fs::absolute(machine.data / "log") : as_named(machine.log);
  const fs::path pool =
      machine.pool.empty() ? fs::absolute(machine.data / "pool") : as_named(machine.pool);
  for (const fs::path& path : {log, pool}) config::require_no_missing_device(path);
  const uint64_t pool_bytes =
      fs::is_block_file(pool)
          ? std::max<int64_t>(std::ifstream(pool, std::ios::ate).tellg(), 16 * kGiB)
          : file_size_at(pool, machine.pool_bytes, room_at(pool, 0.7));
  const uint64_t log_bytes = std::min(node::usual_log_bytes(pool_bytes), room_at(log, 0.1));
  settings.push_back({"log", log.string(), "a file, a directory or a block device"});
  if (!fs::is_block_file(log)) {
    settings.push_back(size_setting("log_size", file_size_at(log, machine.log_bytes, log_bytes)));
  }
  settings.push_back({"pool", pool.string(), "likewise"});
  if (!fs::is_block_file(pool)) settings.push_back(size_setting("pool_size", pool_bytes));
}

// The directories of one file system divide it.
std::vector<Setting> drive_settings(const fs::path& path, const Machine& machine) {
  std::vector<Setting> settings{{"path", as_named(path).string()}};
  if (!as_named(path).has_filename()) {
    const auto sharers = std::ranges::count(machine.drives, file_system_of(path), file_system_of);
    const uint64_t room = room_at(path, 0.8 / static_cast<double>(sharers));
    settings.push_back(size_setting("pool_size", file_size_at(path, machine.pool_bytes, room)));
  }
  if (machine.log_bytes) settings.push_back(size_setting("log_size", *machine.log_bytes));
  return settings;
}

void add_node(config::Draft& draft, const std::string& name, const Place& place,
              const Machine& machine) {
  std::vector<Setting> settings;
  if (machine.drives.empty()) {
    settings = {{"log_address", place.address(Port::kLog)},
                {"pool_address", place.address(Port::kPool)}};
    add_log_and_pool(settings, machine);
  } else {
    const int first = place.first_port + node::kUsualFirstPort - Place::kUsualPort;
    settings = {
        {"address", fmt::format("{}:{}", place.host, first), "the first of a run of ports"}};
  }
  if (!machine.domain.empty()) settings.push_back({"domain", machine.domain});
  draft.add("node", name, settings);
  for (size_t i = 0; i < machine.drives.size(); ++i) {
    draft.add_drive(name, std::to_string(i + 1), drive_settings(machine.drives[i], machine));
  }
}

std::vector<Setting> host_settings(const Place& place, const Machine& machine) {
  std::vector<Setting> settings{
      {"address", place.address(Port::kHost)},
      {"socket", fs::absolute(machine.socket).string()},
      {"cache", (fs::absolute(machine.data) / "").string(),
       "for images' blocks: a file, a directory, a block device or \"off\""}};
  if (machine.socket_group.empty()) return settings;
  if (getgrnam(machine.socket_group.c_str()) == nullptr) {
    throw Error(Code::kNotFound, "this machine has no group named {}", machine.socket_group);
  }
  settings.push_back({"socket_group", machine.socket_group, "may use every disk"});
  return settings;
}

void require_fit_store(const fs::path& store, const fs::path& file) {
  config::require_no_missing_device(store);
  os::require_small_sectors(store);
  config::require_lasting(store, file);
}

void require_fit_places(const fs::path& file, const Machine& machine, bool runs_etcd) {
  for (const fs::path& path : {machine.data, machine.log, machine.pool, machine.socket}) {
    config::require_path(path.native());
  }
  for (const fs::path& path : machine.drives) config::require_path(path.native());
  if (runs_etcd) config::require_lasting(machine.data, file);
  if (machine.runs_host) config::require_reachable(machine.socket, file);
  if (!machine.runs_node) return;
  for (const fs::path& store :
       machine.drives.empty() ? std::vector{machine.log, machine.pool} : machine.drives) {
    require_fit_store(store.empty() ? machine.data : store, file);
  }
}

}  // namespace

Place Place::parse(const std::string& text) {
  static const std::regex form(R"(([^:\[\]]+|\[.+\])(?::([1-9][0-9]{0,4}))?)");
  constexpr int kLastFirstPort = UINT16_MAX + 1 - static_cast<int>(Port::kCount);
  std::smatch parts;
  if (text.size() > config::kLongestAddress || !std::regex_match(text, parts, form) ||
      (parts[2].matched && std::stoi(parts[2]) > kLastFirstPort)) {
    throw Error(Code::kInvalid,
                "'{}' is not an address, such as 10.0.0.1, a.example:7400 or [fd00::1]", text);
  }
  return {.host = parts[1], .first_port = parts[2].matched ? std::stoi(parts[2]) : kUsualPort};
}

Place Place::facing(const std::string& address) {
  const os::Endpoint far = resolve(address);
  const os::Descriptor probe = datagram_socket(far);
  os::must(connect(probe.get(), far.get(), far.size), "find a route to", address);
  return {.host = bracketed(os::Endpoint::near_end(probe.get()).host())};
}

std::string Place::address(Port port) const {
  return fmt::format("{}:{}", host, first_port + static_cast<int>(port));
}

config::Member Place::member(const std::string& name) const {
  return {{name, address(Port::kEtcd), address(Port::kEtcdPeer)}, address(Port::kManager)};
}

bool Place::is_this_machine() const {
  const os::Endpoint endpoint = resolve(host + ":0");
  return bind(datagram_socket(endpoint).get(), endpoint.get(), endpoint.size) == 0;
}

bool Place::is_loopback() const { return resolve(host + ":0").is_loopback(); }

void require_outward(const Place& own, const std::vector<Place>& managers) {
  const bool is_literal =
      own.host.starts_with('[') || own.host.find_first_not_of("0123456789.") == std::string::npos;
  if (is_literal || own.host == "localhost" || !own.is_loopback()) return;
  // A trial may have several on one machine.
  if (managers.size() > 1 && std::ranges::all_of(managers, &Place::is_loopback)) return;
  throw Error(Code::kInvalid,
              "on this machine {0} means {1}, where no other machine could reach it. Correct "
              "/etc/hosts, or give an IP address in place of {0}",
              own.host, resolve(own.host + ":0").host());
}

void describe_machine(config::Draft& draft, const std::string& name, const Place& place,
                      const Machine& machine) {
  require_fit_places(draft.file(), machine, draft.has("etcd", name));
  draft.set("cluster", "", {"machine", name, "the one that this file is for"});
  if (draft.has("etcd", name))
    draft.set("etcd", name, {"dir", fs::absolute(machine.data / "etcd").string()});
  if (machine.runs_node) add_node(draft, name, place, machine);
  if (machine.runs_host) draft.add("host", name, host_settings(place, machine));
}

void add_drive(config::Draft& draft, const std::string& node, const std::string& name,
               const fs::path& path, Machine machine, std::string remark) {
  config::require_path(path.native());
  require_fit_store(path, draft.file());
  machine.drives = {path};
  std::vector<Setting> settings = drive_settings(path, machine);
  settings.front().comment = std::move(remark);
  draft.add_drive(node, name, settings);
}

}  // namespace millpond::setup
