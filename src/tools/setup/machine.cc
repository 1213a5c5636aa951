#include "tools/setup/machine.h"

#include <grp.h>

#include <regex>

#include "runtime/base/address.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/endpoint.h"
#include "tools/config/config.h"
#include "tools/config/lasting.h"
#include "tools/config/limits.h"
#include "tools/config/quantities.h"

namespace millpond::setup {
namespace {

namespace fs = std::filesystem;
using config::Setting;

// A minute of a node's share of a large boot storm.
constexpr uint64_t kUsualLogBytes = 8 * kGiB;

os::Endpoint resolve(const std::string& address) {
  return os::Endpoint::resolve(address, os::Endpoint::Lookup::kNames).front();
}

os::Descriptor datagram_socket(const os::Endpoint& endpoint) {
  return os::Descriptor(socket(endpoint.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
}

uint64_t free_bytes(fs::path path) {
  while (!fs::exists(path)) path = path.parent_path();
  return fs::space(path).available;
}

// A device is used whole. A file gets `share` of its file system's free space, up to `most`.
void add_store(std::vector<Setting>& settings, const std::string& key, const fs::path& path,
               std::optional<uint64_t> bytes, double share, uint64_t most) {
  settings.push_back({key, fs::absolute(path).string(), "a file, a directory or a block device"});
  if (fs::is_block_file(path)) return;
  config::require_no_missing_device(fs::absolute(path));
  const auto room =
      static_cast<uint64_t>(share * static_cast<double>(free_bytes(fs::absolute(path))));
  const uint64_t usual = std::min(most, round_down(room, room > 4 * kGiB ? kGiB : kMiB));
  settings.push_back(
      {key + "_size", config::exact_size(bytes.value_or(usual)), "when the file is first made"});
}

std::vector<Setting> node_settings(const Place& place, const Machine& machine) {
  std::vector<Setting> settings{{"log_address", place.address(Port::kLog)},
                                {"pool_address", place.address(Port::kPool)}};
  add_store(settings, "log", machine.log.empty() ? machine.data / "log" : machine.log,
            machine.log_bytes, 0.1, kUsualLogBytes);
  add_store(settings, "pool", machine.pool.empty() ? machine.data / "pool" : machine.pool,
            machine.pool_bytes, 0.7, UINT64_MAX);
  if (!machine.domain.empty()) settings.push_back({"domain", machine.domain});
  return settings;
}

std::vector<Setting> host_settings(const Place& place, const Machine& machine) {
  std::vector<Setting> settings{{"address", place.address(Port::kHost)},
                                {"socket", fs::absolute(machine.socket).string()}};
  if (machine.socket_group.empty()) return settings;
  if (getgrnam(machine.socket_group.c_str()) == nullptr) {
    throw Error(Code::kNotFound, "this machine has no group named {}", machine.socket_group);
  }
  settings.push_back({"socket_group", machine.socket_group, "may use every disk"});
  return settings;
}

void require_fit_places(const fs::path& file, const Machine& machine, bool runs_etcd) {
  if (runs_etcd) config::require_lasting(machine.data, file);
  if (machine.runs_host) config::require_reachable(machine.socket, file);
  if (!machine.runs_node) return;
  for (const fs::path& store : {machine.log, machine.pool}) {
    config::require_no_missing_device(store);
    config::require_lasting(store.empty() ? machine.data : store, file);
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

bool Place::is_this_machine() const {
  const os::Endpoint endpoint = resolve(host + ":0");
  return bind(datagram_socket(endpoint).get(), endpoint.get(), endpoint.size) == 0;
}

void describe_machine(config::Draft& draft, const std::string& name, const Place& place,
                      const Machine& machine) {
  require_fit_places(draft.file(), machine, draft.has("etcd", name));
  draft.set("cluster", "", {"machine", name, "the one that this file is for"});
  if (draft.has("etcd", name))
    draft.set("etcd", name, {"dir", fs::absolute(machine.data / "etcd").string()});
  if (machine.runs_node) draft.add("node", name, node_settings(place, machine));
  if (machine.runs_host) draft.add("host", name, host_settings(place, machine));
}

}  // namespace millpond::setup
