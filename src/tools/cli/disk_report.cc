#include "tools/cli/disk_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "protocol/admin/parent.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/labels.h"
#include "runtime/base/outcome.h"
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

bool is_in_use(const pb::ClientInfo& client) {
  return client.attachment().state() <= pb::Attachment::NEXT;
}

std::string_view role_of(const pb::Attachment& attachment) {
  switch (attachment.state()) {
    case pb::Attachment::ACTIVE:
      return attachment.role() == pb::Attachment::WRITER ? "writer" : "reader";
    case pb::Attachment::NEXT:
      return "destination";
    case pb::Attachment::IDLE:
      return "idle";
    default:
      return "former";
  }
}

std::string_view connection_of(const pb::ClientInfo& client) {
  if (!client.has_connected()) return "host down";
  return client.connected() ? "connected" : "not connected";
}

// A writer matters most.
std::string clients_text(const pb::DiskInfo& disk) {
  const pb::ClientInfo* shown = nullptr;
  for (const pb::ClientInfo& client : disk.clients()) {
    if (!is_in_use(client)) continue;
    if (shown == nullptr || role_of(client.attachment()) == "writer") shown = &client;
  }
  if (shown == nullptr) return "-";
  const auto others = std::ranges::count_if(disk.clients(), is_in_use) - 1;
  return fmt::format("{} on {}, {}{}", meta::client_text(shown->attachment()),
                     shown->attachment().client().host(), connection_of(*shown),
                     others == 0 ? "" : fmt::format(", and {} more", others));
}

Json clients_json(const pb::DiskInfo& disk) {
  Json clients = Json::array();
  for (const pb::ClientInfo& client : disk.clients()) {
    const pb::Attachment& attachment = client.attachment();
    const pb::Client& who = attachment.client();
    const std::string token =
        who.token() != 0 ? fmt::format("{:016x}", who.token()) : absl::BytesToHexString(who.id());
    clients.push_back(
        {{"host", who.host()},
         {"kind", absl::AsciiStrToLower(pb::Attachment::Kind_Name(meta::kind_of(attachment)))},
         {"role", role_of(attachment)},
         {"connected", client.has_connected() ? Json(client.connected()) : Json()},
         {"program", or_null(attachment.program())},
         {"pid", or_null(uint64_t{who.process().pid()})},
         {"token", or_null(attachment.pid_file().empty() ? token : "")}});
  }
  return clients;
}

Json standby_json(const pb::DiskInfo& disk) {
  if (!disk.has_standby()) return nullptr;
  return {{"snapshot", or_null(disk.standby().snapshot())},
          {"created", or_null(disk.standby().created())}};
}

std::string standby_text(const pb::Standby& standby) {
  return standby.snapshot().empty() ? "no whole point yet" : "at " + standby.snapshot();
}

Json disk_json(const pb::DiskInfo& disk) {
  const auto is_connected = [](const auto& client) {
    return is_in_use(client) && client.connected();
  };
  return {{"name", disk.name()},
          {"size", disk.size()},
          {"parent", or_null(disk.parent())},
          {"removed_parent", or_null(disk.removed_parent())},
          {"owner", or_null(disk.owner())},
          {"connected", std::ranges::any_of(disk.clients(), is_connected)},
          {"clients", clients_json(disk)},
          {"migrating_to", or_null(disk.migrating_to())},
          {"used_bytes", disk.used_bytes()},
          {"exclusive_bytes", exclusive_json(disk)},
          {"snapshots", disk.snapshots()},
          {"labels", meta::labels_map(disk.labels())},
          {"created", disk.created()},
          {"id", fmt::format("{:016x}", disk.id())},
          {"limits", limits_json(disk.limits())},
          {"protected", disk.is_protected()},
          {"lag_seconds", disk.restore_point_time() == 0 ? Json() : Json(disk.lag_seconds())},
          {"resets_on_stop", disk.resets_on_stop()},
          {"next_image", or_null(disk.next_image())},
          {"standby", standby_json(disk)},
          {"doubtful", disk.doubtful()},
          {"loss", or_null(disk.loss())}};
}

}  // namespace

void print_disks(const pb::DiskList& list, bool json) {
  if (json) {
    Json disks = Json::array();
    for (const pb::DiskInfo& disk : list.disks()) disks.push_back(disk_json(disk));
    return print_json(disks);
  }
  Table table({"NAME", ">SIZE", ">USED", ">SNAPSHOTS", "PARENT", "OWNER", "CLIENT"});
  for (const pb::DiskInfo& disk : list.disks()) {
    table.add(
        {disk.name(), human_size(disk.size()), human_size(disk.used_bytes()),
         std::to_string(disk.snapshots()), or_dash(admin::parent_text(disk)), or_dash(disk.owner()),
         disk.has_standby() ? "standby, " + standby_text(disk.standby()) : clients_text(disk)});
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
  table.add({"Parent", or_dash(admin::parent_text(disk))});
  table.add({"Owner", or_dash(disk.owner())});
  if (disk.clients().empty()) table.add({"Client", "-"});
  for (const pb::ClientInfo& client : disk.clients()) {
    const pb::Attachment& attachment = client.attachment();
    table.add({"Client", fmt::format("{} on {}: {}, {}", meta::client_text(attachment),
                                     attachment.client().host(), role_of(attachment),
                                     connection_of(client))});
  }
  if (!disk.migrating_to().empty()) table.add({"Migrating to", disk.migrating_to()});
  table.add({"Snapshots", std::to_string(disk.snapshots())});
  table.add({"Limits", limits_text(disk.limits())});
  if (!disk.labels().empty()) table.add({"Labels", meta::labels_text(disk.labels())});
  table.add({"Created", date_text(disk.created())});
  if (disk.restore_point_time() != 0) {
    table.add(
        {"Lag", fmt::format("{}, since the restore point of {}", seconds_text(disk.lag_seconds()),
                            date_text(disk.restore_point_time()))});
  }
  if (disk.is_protected()) table.add({"Protected", "yes"});
  if (disk.resets_on_stop()) table.add({"On stop", "reset"});
  if (!disk.next_image().empty()) table.add({"Next image", disk.next_image()});
  if (disk.has_standby()) table.add({"Standby", standby_text(disk.standby())});
  if (disk.doubtful()) table.add({"Doubtful", "a last write may be missing"});
  if (!disk.loss().empty()) table.add({"Down", disk.loss()});
  table.print();
}

void print_limits(const std::vector<NamedLimits>& disks, bool json) {
  if (disks.size() == 1) {
    const Result<pb::Limits>& limits = disks.front().limits;
    if (limits) json ? print_json(limits_json(*limits)) : fmt::print("{}\n", limits_text(*limits));
    return;
  }
  Json all = Json::array();
  for (const auto& [name, limits] : disks) {
    if (!limits) continue;
    all.emplace_back(Json{{"name", name}}).update(limits_json(*limits));
    if (!json) fmt::print("{}: {}\n", name, limits_text(*limits));
  }
  if (json) print_json(all);
}

void print_outcomes(const pb::Outcomes& outcomes, bool json) {
  if (!json) return;
  Json all = Json::array();
  for (const pb::Outcome& outcome : outcomes.outcomes()) {
    const char* failure = says_left_open(outcome.error()) ? "unknown" : "failed";
    all.push_back({{"name", outcome.name()},
                   {"result", outcome.code() == 0 ? "done" : failure},
                   {"error", or_null(outcome.error())},
                   {"warning", or_null(outcome.warning())}});
  }
  print_json(all);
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
                         {"protected", snapshot.is_protected()},
                         {"clones", snapshot.clones()}});
    table.add({disk + "@" + snapshot.name(), date_text(snapshot.created()),
               human_size(snapshot.size()), human_size(snapshot.used_bytes()),
               exclusive_text(snapshot), std::to_string(snapshot.clones())});
  }
  json ? print_json(snapshots) : table.print();
}

}  // namespace millpond::cli
