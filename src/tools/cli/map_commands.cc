#include "tools/cli/map_commands.h"

#include <algorithm>
#include <filesystem>

#include "protocol/admin/uri.h"
#include "protocol/meta/catalog.h"
#include "tools/cli/output.h"
#include "tools/device/mapping.h"

namespace millpond::cli {
namespace {

struct MapArguments {
  std::string operand;
  std::string host;
  bool force = false;
  device::Arrival arrival;
};

Json mapping_json(const device::Mapping& mapping) {
  return {{"name", mapping.name}, {"device", mapping.device}, {"socket", mapping.socket}};
}

bool is_uri(const std::string& operand) { return operand.contains("://"); }

std::string mapped_name(std::string_view export_name) {
  const meta::Path path = meta::parse_export_name(export_name).path;
  return path.snapshot.empty() ? path.disk : path.disk + "@" + path.snapshot;
}

const host::Options& host_for_mapping(const config::Config& config, const std::string& name) {
  const auto found =
      std::ranges::find(config.hosts, name.empty() ? config.machine : name, &host::Options::name);
  if (found != config.hosts.end()) return *found;
  for (const host::Options& host : config.hosts) {
    if (name.empty() && std::filesystem::exists(host.socket)) return host;
  }
  throw Error(Code::kNotFound, "{} has no host {}", config.file.native(),
              name.empty() ? "that runs on this machine" : name);
}

std::string attach_for_mapping(Context& context, const std::string& name, const std::string& host) {
  pb::AttachRequest request;
  request.add_names(name);
  request.set_host(host);
  request.set_kind(pb::Attachment::VM);
  request.set_needs_id(true);
  const pb::Outcomes outcomes = context.call(admin::kAttach, request, "Attaching");
  admin::require_success(outcomes);
  return outcomes.outcomes(0).export_name();
}

device::Mapping map_operand(Context& context, const MapArguments& arguments) {
  device::require_root();
  if (is_uri(arguments.operand)) {
    const admin::NbdAddress address = admin::parse_nbd_uri(arguments.operand);
    return device::map(
        mapped_name(address.name), address.socket, [&] { return address.name; }, arguments.arrival);
  }
  const host::Options& host = host_for_mapping(context.config(), arguments.host);
  const std::string name = mapped_name(context.scope.full(arguments.operand));
  return device::map(
      name, host.socket, [&] { return attach_for_mapping(context, arguments.operand, host.name); },
      arguments.arrival);
}

void unmap_operand(Context& context, const MapArguments& arguments) {
  device::require_root();
  const std::string& operand = arguments.operand;
  const auto is_meant = [&](const device::Mapping& mapping) {
    if (operand.starts_with('/'))
      return std::filesystem::weakly_canonical(operand) == mapping.device;
    if (is_uri(operand)) {
      const admin::NbdAddress address = admin::parse_nbd_uri(operand);
      // 0.9.0 recorded no token.
      return mapping.name == mapped_name(address.name) &&
             (mapping.token.empty() || mapping.token == device::token_in(address.name)) &&
             std::filesystem::weakly_canonical(address.socket) == mapping.socket;
    }
    const auto serves_it = [&](const host::Options& host) {
      return std::filesystem::weakly_canonical(host.socket) == mapping.socket;
    };
    return mapping.name == mapped_name(context.scope.full(operand)) &&
           std::ranges::any_of(context.config().hosts, serves_it);
  };
  std::vector<device::Mapping> meant = device::mappings();
  std::erase_if(meant, std::not_fn(is_meant));
  if (meant.empty()) {
    throw Error(Code::kNotFound, "{} is not mapped here: see `millpond disk mapped`", operand);
  }
  for (const device::Mapping& one : meant) {
    for (const device::Mapping& other : meant) {
      if (one.socket != other.socket || one.token == other.token) continue;
      throw Error(Code::kInvalid, "{} and {} were both mapped as {}: name the device", one.device,
                  other.device, one.name);
    }
  }
  for (const device::Mapping& mapping : meant) device::unmap(mapping, arguments.force);
}

void print_mappings(bool as_json) {
  Json json = Json::array();
  Table table({"NAME", "DEVICE", "SOCKET"});
  for (const device::Mapping& mapping : device::mappings()) {
    json.push_back(mapping_json(mapping));
    table.add({mapping.name, mapping.device, mapping.socket});
  }
  if (as_json) return print_json(json);
  table.print();
}

}  // namespace

void add_map_commands(CLI::App& family, Context& context) {
  auto& arguments = context.make<MapArguments>();
  CLI::App& map =
      add_command(family, "map", "Make a disk a block device of this machine, and print its path",
                  {"disk map alice", "disk map alice@monday"});
  add_operand(map, "NAME", arguments.operand,
              "The disk, NAME@SNAP to read a snapshot, or the NBD URI of an attachment");
  map.add_option("--host", arguments.host, "By default the one named as this machine is")
      ->type_name("HOST");
  // For the Proxmox plugin alone.
  map.add_option("--hold-writes-for", arguments.arrival.watcher)->group("");
  map.add_option("--vm-pid-file", arguments.arrival.pid_file)->group("");
  add_json(map, context);
  map.callback([&] {
    const device::Mapping mapping = map_operand(context, arguments);
    if (context.json) return print_json(mapping_json(mapping));
    fmt::print("{}\n", mapping.device);
  });

  CLI::App& unmap = add_command(family, "unmap", "Remove a block device that `disk map` has made",
                                {"disk unmap alice", "disk unmap /dev/loop3"});
  add_operand(unmap, "NAME", arguments.operand, "What `disk map` was given, or the device");
  unmap.add_flag("--force", arguments.force,
                 "Even if it is open or mounted. Writes that have not been flushed are lost");
  unmap.callback([&] { unmap_operand(context, arguments); });

  CLI::App& list =
      add_command(family, "mapped", "List this machine's block devices of disks", {"disk mapped"});
  add_json(*list.alias("showmapped"), context);
  list.callback([&] { print_mappings(context.json); });
}

}  // namespace millpond::cli
