#include "tools/cli/status_report.h"

#include <fmt/core.h>

#include "protocol/admin/problems.h"
#include "runtime/base/wording.h"
#include "tools/monitor/activity_json.h"

namespace millpond::cli {
namespace {

// A manager from before encryption sends no figures, which would pass for zeros.
bool tells_of_encryption(const pb::ClusterStatus& status) {
  return status.has_level() || status.unencrypted_bytes() > 0 || status.unwiped_nodes() > 0;
}

std::string space_text(const pb::Space& space) {
  if (space.capacity_bytes() == 0) return "-";
  return fmt::format("{} of {} ({}%)", human_size(space.used_bytes()),
                     human_size(space.capacity_bytes()),
                     space.used_bytes() * 100 / space.capacity_bytes());
}

Json space_json(const pb::Space& space) {
  return {{"used_bytes", space.used_bytes()}, {"capacity_bytes", space.capacity_bytes()}};
}

template <class Members>
std::string up_text(const Members& members) {
  return fmt::format("{} of {} up",
                     std::ranges::count_if(members, [](const auto& m) { return m.up(); }),
                     members.size());
}

// While etcd is down, nobody knows which disks have writes in a log.
bool knows_disks(const pb::ClusterStatus& status) { return status.has_exposed_disks(); }

std::string node_state(const pb::ClusterStatus& status, const pb::NodeStatus& node) {
  std::string state = node.up() ? "up" : "down";
  if (!node.impairment().empty()) state += ", " + node.impairment();
  if (node.away_until() != 0) state += ", away";
  if (!node.draining()) return state;
  return is_drained(status, node)
             ? state + ", drained"
             : fmt::format("{}, draining {}", state, count_text(node.groups(), "group"));
}

Json node_json(const pb::ClusterStatus& status, const pb::NodeStatus& node) {
  return {{"name", node.name()},
          {"up", node.up()},
          {"ailment", node.impairment().empty() ? Json() : Json(node.impairment())},
          {"away_until", node.away_until() == 0 ? Json() : Json(node.away_until())},
          {"domain", node.domain()},
          {"drive", node.drive()},
          {"draining", node.draining()},
          {"groups", node.groups()},
          {"log_disks", knows_disks(status) ? Json(node.log_disks()) : Json()},
          {"log", space_json(node.log())},
          {"pool", space_json(node.pool())},
          {"log_device_written_bytes", node.log_device_written_bytes()},
          {"pool_device_written_bytes", node.pool_device_written_bytes()},
          {"log_address", node.log_address()},
          {"pool_address", node.pool_address()}};
}

// Since the hosts started.
std::string hits_text(uint64_t read_bytes, uint64_t node_bytes) {
  if (read_bytes == 0) return "-";
  return fmt::format("{}%", (read_bytes - std::min(read_bytes, node_bytes)) * 100 / read_bytes);
}

std::string caches_text(const pb::ClusterStatus& status) {
  uint64_t read_bytes = 0;
  uint64_t node_bytes = 0;
  for (const pb::HostStatus& host : status.hosts()) {
    read_bytes += host.cache().read_bytes();
    node_bytes += host.cache().node_read_bytes();
  }
  const auto up = std::ranges::count_if(status.hosts(), &pb::HostStatus::up);
  const auto warm = std::ranges::count_if(status.images(), [&](const pb::ImageStatus& image) {
    return up > 0 && image.warm_hosts() == up;
  });
  return fmt::format("{} of {} warm on every host{}", warm,
                     count_text(status.images_size(), "image"),
                     read_bytes == 0 ? "" : "; " + hits_text(read_bytes, node_bytes) + " hits");
}

Json cache_json(const pb::CacheReport& cache) {
  return {{"read_bytes", cache.read_bytes()},
          {"file_read_bytes", cache.file_read_bytes()},
          {"node_read_bytes", cache.node_read_bytes()},
          {"fetched_ahead_bytes", cache.fetched_ahead_bytes()},
          {"from_hosts_bytes", cache.from_hosts_bytes()},
          {"to_hosts_bytes", cache.to_hosts_bytes()},
          {"memory_bytes", cache.memory_bytes()},
          {"memory_capacity_bytes", cache.memory_capacity_bytes()},
          {"file_bytes", cache.file_bytes()},
          {"file_capacity_bytes", cache.file_capacity_bytes()}};
}

// A row for each failure domain that has nodes out.
void add_maintenance(Table& table, const pb::ClusterStatus& status) {
  std::map<std::string, std::vector<const pb::NodeStatus*>> by_domain;
  for (const pb::NodeStatus& node : status.nodes()) {
    if (node.away_until() != 0) by_domain[node.domain()].push_back(&node);
  }
  for (const auto& [domain, nodes] : by_domain) {
    const int64_t until = std::ranges::min(nodes, {}, &pb::NodeStatus::away_until)->away_until();
    table.add(
        {"Away",
         fmt::format("{} of {} in {}, for maintenance; no rebuild for {} min more", nodes.size(),
                     count_text(std::ranges::count(status.nodes(), domain, &pb::NodeStatus::domain),
                                "node"),
                     domain, (until - std::time(nullptr) + 59) / 60)});
  }
}

std::string outlook_text(const pb::Capacity& capacity) {
  if (!capacity.has_growth_bytes_per_day()) return "not known before four whole days of data";
  if (capacity.growth_bytes_per_day() < 1) return "never, since the data is not growing";
  if (!capacity.has_days_left()) return "not known while too few nodes take writes";
  return fmt::format("in {}, at {} more a day",
                     count_text(static_cast<uint64_t>(capacity.days_left()), "day"),
                     human_size(static_cast<uint64_t>(capacity.growth_bytes_per_day())));
}

void add_capacity(Table& table, const pb::Capacity& capacity) {
  if (!capacity.has_provisioned_bytes()) return;
  table.add({"Disks", human_size(capacity.provisioned_bytes()) + " provisioned"});
  if (!capacity.has_contents()) return;
  const pb::Contents& contents = capacity.contents();
  const std::string ratio =
      contents.has_compression_ratio()
          ? fmt::format("; compressed {:.2f} to 1", contents.compression_ratio())
          : "";
  table.add({"One copy",
             fmt::format("{} images, {} desktops, {} snapshots, {} garbage{}",
                         human_size(contents.image_bytes()), human_size(contents.desktop_bytes()),
                         human_size(contents.snapshot_bytes()),
                         human_size(contents.garbage_bytes()), ratio)});
  table.add({"Full", outlook_text(capacity)});
}

void add_images(Table& table, const pb::ClusterStatus& status) {
  if (status.images().empty()) return;
  const auto has_third = [](const pb::ImageStatus& image) { return image.copies() >= 3; };
  table.add({"Images",
             fmt::format("{} of {} with a third copy",
                         std::ranges::count_if(status.images(), has_third), status.images_size())});
}

void add_lags(Table& table, const std::string& title, const pb::LagStatus& lags) {
  if (lags.disks() == 0) return;
  table.add(
      {title, fmt::format("{}, {} late; the longest lag is {}", count_text(lags.disks(), "disk"),
                          lags.late_disks(), seconds_text(lags.longest_lag_seconds()))});
}

void add_verification(Table& table, const pb::ClusterStatus& status) {
  if (!status.has_verification()) return;
  const pb::VerificationStatus& last = status.verification();
  table.add({"Verified",
             last.finished() == 0
                 ? "no restore point yet"
                 : fmt::format("{} by {}; {} damaged", count_text(last.points(), "restore point"),
                               date_text(last.finished()), last.damaged_points())});
}

Json verification_json(const pb::VerificationStatus& last) {
  return {{"finished", last.finished() == 0 ? Json() : Json(last.finished())},
          {"points", last.points()},
          {"damaged_points", last.damaged_points()}};
}

Json lags_json(const pb::LagStatus& lags) {
  Json worst = Json::array();
  for (const pb::DiskLag& disk : lags.worst()) {
    worst.push_back(
        {{"name", disk.name()}, {"lag_seconds", disk.lag_seconds()}, {"late", disk.late()}});
  }
  return {{"disks", lags.disks()},
          {"late_disks", lags.late_disks()},
          {"longest_lag_seconds", lags.longest_lag_seconds()},
          {"worst", std::move(worst)}};
}

void add_summary(Table& table, const pb::ClusterStatus& status) {
  uint64_t attached = 0;
  for (const pb::HostStatus& host : status.hosts()) attached += host.disks();
  const std::string degraded =
      status.degraded_bytes() == 0
          ? ""
          : fmt::format("; {} short of a copy", human_size(status.degraded_bytes()));
  table.add({"Nodes", up_text(status.nodes())});
  add_maintenance(table, status);
  table.add({"Hosts", fmt::format("{}, with {} attached", up_text(status.hosts()),
                                  count_text(attached, "disk"))});
  table.add({"Managers", up_text(status.managers())});
  const std::string unsettled = status.unsettled_bytes() == 0
                                    ? ""
                                    : fmt::format("; {} more moves to the pool when it is quiet",
                                                  human_size(status.unsettled_bytes()));
  table.add({"Log", space_text(status.log()) + unsettled});
  table.add({"Pool", fmt::format("{}, counting {} copies{}", space_text(status.pool()),
                                 status.copies(), degraded)});
  if (status.kept_back_bytes() > 0) {
    table.add(
        {"Kept back", human_size(status.kept_back_bytes()) + " more, to rebuild what is lost"});
  }
  if (!tells_of_encryption(status)) {
    table.add({"Encryption", "not known, since the manager that answered is yet to be upgraded"});
  } else if (status.unencrypted_bytes() > 0) {
    table.add(
        {"Encryption", human_size(status.unencrypted_bytes()) + " of that is not yet encrypted"});
  } else if (status.unwiped_nodes() > 0) {
    table.add({"Encryption", "old data is yet to be wiped from the free space of " +
                                 count_text(status.unwiped_nodes(), "node")});
  }
  add_capacity(table, status.capacity());
  add_images(table, status);
  add_lags(table, "Backups", status.backup());
  add_verification(table, status);
  add_lags(table, "Standby", status.standby());
  table.add({"Caches", caches_text(status)});
  table.add({"Totals",
             fmt::format("{} written, {} destaged, {} cleaned", human_size(status.written_bytes()),
                         human_size(status.destaged_bytes()), human_size(status.cleaned_bytes()))});
}

}  // namespace

bool is_drained(const pb::ClusterStatus& status, const pb::NodeStatus& node) {
  return node.draining() && node.groups() == 0 && knows_disks(status) && node.log_disks() == 0;
}

void print_status(const pb::ClusterStatus& status) {
  Table table({"", ""});
  table.add({"Health", status.health()});
  if (status.copies() != 0) add_summary(table, status);
  table.print();
  if (!status.problems().empty()) fmt::print("\n");
  print_problems(stdout, status);
}

void print_problems(std::FILE* to, const pb::ClusterStatus& status) {
  for (const pb::Problem& problem : status.problems()) {
    fmt::print(to, "{}: {}\n", monitor::severity_text(problem), problem.what());
    if (!problem.why().empty()) fmt::print(to, "  why: {}\n", problem.why());
    if (!problem.action().empty()) fmt::print(to, "  do:  {}\n", problem.action());
    if (!problem.code().empty()) fmt::print(to, "  see: {}\n", admin::runbook_link(problem));
  }
}

void print_nodes(const pb::ClusterStatus& status) {
  Table table({"NAME", "STATE", "DOMAIN", ">LOG", ">POOL", "ADDRESS", "DRIVE"});
  for (const pb::NodeStatus& node : status.nodes()) {
    table.add({node.name(), node_state(status, node), node.domain(), space_text(node.log()),
               space_text(node.pool()), node.log_address(), node.drive()});
  }
  table.print();
}

void print_hosts(const pb::ClusterStatus& status) {
  Table table({"NAME", "STATE", ">DISKS", ">MAPS", ">HITS", ">WARM IMAGES", "ADDRESS", "SOCKET"});
  for (const pb::HostStatus& host : status.hosts()) {
    std::string state = host.up() ? "up" : "down";
    const bool is_needed = host.disks() != 0 || host.has_clients() || !status.etcd_up();
    if (host.draining()) state += is_needed ? ", draining" : ", drained";
    table.add({host.name(), state, std::to_string(host.disks()), human_size(host.map_bytes()),
               hits_text(host.cache().read_bytes(), host.cache().node_read_bytes()),
               std::to_string(host.cache().warm_size()), host.address(), host.socket()});
  }
  table.print();
}

Json status_json(const pb::ClusterStatus& status) {
  Json json = {{"health", status.health()},
               {"maintenance", status.maintenance()},
               {"problems", monitor::problems_json(status)},
               {"copies", status.copies()},
               {"log", space_json(status.log())},
               {"pool", space_json(status.pool())},
               {"kept_back_bytes", status.kept_back_bytes()},
               {"capacity", monitor::capacity_json(status)},
               {"totals",
                {{"written_bytes", status.written_bytes()},
                 {"destaged_bytes", status.destaged_bytes()},
                 {"cleaned_bytes", status.cleaned_bytes()}}},
               {"nodes", Json::array()},
               {"hosts", Json::array()},
               {"images", monitor::images_json(status)},
               {"backup", lags_json(status.backup())},
               {"verification", verification_json(status.verification())},
               {"standby", lags_json(status.standby())},
               {"managers", Json::array()}};
  json["pool"]["degraded_bytes"] = status.degraded_bytes();
  json["pool"]["unsettled_bytes"] = status.unsettled_bytes();
  const bool is_told = tells_of_encryption(status);
  json["pool"]["unencrypted_bytes"] = is_told ? Json(status.unencrypted_bytes()) : Json();
  json["pool"]["unwiped_nodes"] = is_told ? Json(status.unwiped_nodes()) : Json();
  for (const pb::NodeStatus& node : status.nodes())
    json["nodes"].push_back(node_json(status, node));
  for (const pb::HostStatus& host : status.hosts()) {
    json["hosts"].push_back({{"name", host.name()},
                             {"up", host.up()},
                             {"draining", host.draining()},
                             {"socket", host.socket()},
                             {"disks", host.disks()},
                             {"map_bytes", host.map_bytes()},
                             {"cache", cache_json(host.cache())},
                             {"address", host.address()}});
  }
  for (const pb::ManagerStatus& manager : status.managers()) {
    json["managers"].push_back({{"address", manager.address()}, {"up", manager.up()}});
  }
  return json;
}

}  // namespace millpond::cli
