#include "tools/cli/disk_report.h"

#include <fmt/format.h>

#include "runtime/base/wording.h"

namespace millpond::cli {
namespace {

Json limits_json(const pb::Limits& limits) {
  return {{"weight", std::max(limits.weight(), 1U)},
          {"iops", or_null(limits.operations_per_second())},
          {"bytes_per_second", or_null(limits.bytes_per_second())}};
}

std::string limits_text(const pb::Limits& limits) {
  const uint64_t iops = limits.operations_per_second();
  const uint64_t bytes = limits.bytes_per_second();
  return fmt::format("weight {}, {} IOPS, {}", std::max(limits.weight(), 1U),
                     iops == 0 ? "unlimited" : std::to_string(iops),
                     bytes == 0 ? "unlimited bandwidth" : human_size(bytes) + "/s");
}

template <class Info>
Json exclusive_json(const Info& info) {
  return info.has_exclusive_bytes() ? Json(info.exclusive_bytes()) : Json();
}

template <class Info>
std::string exclusive_text(const Info& info) {
  return info.has_exclusive_bytes() ? human_size(info.exclusive_bytes()) : "unknown";
}

Json disk_json(const pb::DiskInfo& disk) {
  return {{"name", disk.name()},
          {"size", disk.size()},
          {"parent", or_null(disk.parent())},
          {"owner", or_null(disk.owner())},
          {"migrating_to", or_null(disk.migrating_to())},
          {"used_bytes", disk.used_bytes()},
          {"exclusive_bytes", exclusive_json(disk)},
          {"snapshots", disk.snapshots()},
          {"created", disk.created()},
          {"id", fmt::format("{:016x}", disk.id())},
          {"limits", limits_json(disk.limits())},
          {"barred", std::vector(disk.barred().begin(), disk.barred().end())},
          {"loss", or_null(disk.loss())}};
}

}  // namespace

void print_disks(const pb::DiskList& list, bool json) {
  if (json) {
    Json disks = Json::array();
    for (const pb::DiskInfo& disk : list.disks()) disks.push_back(disk_json(disk));
    return print_json(disks);
  }
  Table table({"NAME", ">SIZE", ">USED", ">SNAPSHOTS", "PARENT", "OWNER"});
  for (const pb::DiskInfo& disk : list.disks()) {
    table.add({disk.name(), human_size(disk.size()), human_size(disk.used_bytes()),
               std::to_string(disk.snapshots()), or_dash(disk.parent()), or_dash(disk.owner())});
  }
  table.print();
}

void print_disk(const pb::DiskInfo& disk, bool json) {
  if (json) return print_json(disk_json(disk));
  Table table({"", ""});
  table.add({"Name", disk.name()});
  table.add({"Size", fmt::format("{} ({} bytes)", human_size(disk.size()), disk.size())});
  table.add({"Used", human_size(disk.used_bytes())});
  table.add({"Removal frees", exclusive_text(disk)});
  table.add({"Parent", or_dash(disk.parent())});
  table.add({"Owner", or_dash(disk.owner())});
  if (!disk.migrating_to().empty()) table.add({"Migrating to", disk.migrating_to()});
  table.add({"Snapshots", std::to_string(disk.snapshots())});
  table.add({"Limits", limits_text(disk.limits())});
  table.add({"Created", date_text(disk.created())});
  if (!disk.barred().empty()) {
    table.add({"Barred", fmt::format("{}; `disk attach --host` lets one back",
                                     fmt::join(disk.barred(), ", "))});
  }
  if (!disk.loss().empty()) table.add({"Down", disk.loss()});
  table.print();
}

void print_limits(const pb::Limits& limits, bool json) {
  json ? print_json(limits_json(limits)) : fmt::print("{}\n", limits_text(limits));
}

void print_snapshots(const std::string& disk, const pb::SnapshotList& list, bool json) {
  Json snapshots = Json::array();
  Table table({"NAME", "CREATED", ">SIZE", ">USED", ">REMOVAL FREES", ">CLONES"});
  for (const pb::SnapshotInfo& snapshot : list.snapshots()) {
    snapshots.push_back({{"name", snapshot.name()},
                         {"disk", disk},
                         {"identity", fmt::format("{:016x}", snapshot.identity())},
                         {"size", snapshot.size()},
                         {"created", snapshot.created()},
                         {"used_bytes", snapshot.used_bytes()},
                         {"exclusive_bytes", exclusive_json(snapshot)},
                         {"clones", snapshot.clones()}});
    table.add({disk + "@" + snapshot.name(), date_text(snapshot.created()),
               human_size(snapshot.size()), human_size(snapshot.used_bytes()),
               exclusive_text(snapshot), std::to_string(snapshot.clones())});
  }
  json ? print_json(snapshots) : table.print();
}

}  // namespace millpond::cli
