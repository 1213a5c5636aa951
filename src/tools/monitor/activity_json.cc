#include "tools/monitor/activity_json.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "protocol/admin/problems.h"

namespace millpond::monitor {
namespace {

using Json = nlohmann::ordered_json;

double rounded(double value) { return std::round(value * 1000) / 1000; }

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json json_of(const Flow& flow) {
  return {{"per_second", rounded(flow.requests)},
          {"bytes_per_second", std::llround(flow.bytes)},
          {"p50_ms", rounded(flow.p50_ms)},
          {"p99_ms", rounded(flow.p99_ms)},
          {"p999_ms", rounded(flow.p999_ms)}};
}

Json json_of(const Fill& fill) {
  return {{"used_bytes", fill.used_bytes},
          {"capacity_bytes", fill.capacity_bytes},
          {"written_bytes_per_second", std::llround(fill.device_bytes)}};
}

Json json_of(const Caching& caching) {
  const std::optional<double> hits = caching.hits();
  return {{"hits", hits ? Json(rounded(*hits)) : Json()},
          {"read_bytes_per_second", std::llround(caching.bytes)},
          {"file_bytes_per_second", std::llround(caching.file_bytes)},
          {"node_bytes_per_second", std::llround(caching.node_bytes)},
          {"fetched_ahead_bytes_per_second", std::llround(caching.fetched_ahead_bytes)}};
}

Json json_of(const pb::ImageStatus& image) {
  return {{"name", image.name()},
          {"id", image.id()},
          {"boots", image.boots()},
          {"memory_only", image.memory_only()},
          {"copies", image.has_copies() ? Json(image.copies()) : Json()},
          {"bytes_without_third_copy", image.bytes_without_third_copy()},
          {"warm_on", std::vector(image.warm_on().begin(), image.warm_on().end())}};
}

Json json_of(const NodeActivity& node) {
  return {{"name", node.name},
          {"state", node.state},
          {"round_trip_ms", rounded(node.round_trip_ms)},
          {"drive_ms", rounded(node.drive_ms)},
          {"log", json_of(node.log)},
          {"pool", json_of(node.pool)},
          {"repaired_bytes_per_second", std::llround(node.repaired_bytes)}};
}

Json json_of(const HostActivity& host) {
  return {{"name", host.name},
          {"up", host.up},
          {"disks", host.disks},
          {"reads", json_of(host.reads)},
          {"writes", json_of(host.writes)},
          {"cache", json_of(host.caching)},
          {"warm_images", host.warm_images}};
}

Json json_of(const DiskActivity& disk) {
  return {{"name", disk.name},
          {"host", disk.host},
          {"reads_per_second", rounded(disk.reads)},
          {"writes_per_second", rounded(disk.writes)},
          {"bytes_per_second", std::llround(disk.bytes)},
          {"mean_ms", rounded(disk.mean_ms)},
          {"held_per_second", rounded(disk.held)}};
}

Json json_of(const pb::Problem& problem) {
  return {{"severity", severity_text(problem)},
          {"what", problem.what()},
          {"why", problem.why()},
          {"action", problem.action()},
          {"code", text_or_null(problem.code())},
          {"cause", text_or_null(problem.cause())},
          {"planned", problem.planned()},
          {"runbook", text_or_null(admin::runbook_link(problem))}};
}

Json list_of(const auto& items) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(json_of(item));
  return list;
}

}  // namespace

std::string severity_text(const pb::Problem& problem) {
  return absl::AsciiStrToLower(pb::Problem::Severity_Name(problem.severity()));
}

Json images_json(const pb::ClusterStatus& status) { return list_of(status.images()); }

Json capacity_json(const pb::ClusterStatus& status) {
  const pb::Capacity& capacity = status.capacity();
  const pb::Contents& contents = capacity.contents();
  const auto if_known = [](bool is_known, auto value) { return is_known ? Json(value) : Json(); };
  const auto part = [&](uint64_t bytes) { return if_known(capacity.has_contents(), bytes); };
  const bool fills = capacity.has_days_left() && std::isfinite(capacity.days_left());
  return {{"provisioned_bytes",
           if_known(capacity.has_provisioned_bytes(), capacity.provisioned_bytes())},
          {"image_bytes", part(contents.image_bytes())},
          {"desktop_bytes", part(contents.desktop_bytes())},
          {"snapshot_bytes", part(contents.snapshot_bytes())},
          {"garbage_bytes", part(contents.garbage_bytes())},
          {"compression_ratio",
           if_known(contents.has_compression_ratio(), rounded(contents.compression_ratio()))},
          {"growth_bytes_per_day", if_known(capacity.has_growth_bytes_per_day(),
                                            std::llround(capacity.growth_bytes_per_day()))},
          {"days_left", if_known(fills, rounded(capacity.days_left()))}};
}

Json problems_json(const pb::ClusterStatus& status) { return list_of(status.problems()); }

Json activity_json(const pb::ClusterStatus& status, const Activity& activity) {
  return {{"health", status.health()},
          {"problems", problems_json(status)},
          {"reads", json_of(activity.reads)},
          {"writes", json_of(activity.writes)},
          {"cache", json_of(activity.caching)},
          {"images", images_json(status)},
          {"destaged_bytes_per_second", std::llround(activity.destaged_bytes)},
          {"log", json_of(activity.log)},
          {"pool", json_of(activity.pool)},
          {"capacity", capacity_json(status)},
          {"degraded_bytes", status.degraded_bytes()},
          {"repaired_bytes_per_second", std::llround(activity.repaired_bytes)},
          {"attached_disks", activity.attached_disks},
          {"throttled_disks", activity.throttled_disks},
          {"nodes", list_of(activity.nodes)},
          {"hosts", list_of(activity.hosts)},
          {"disks", list_of(activity.chosen)},
          {"busiest", list_of(activity.busiest)},
          {"throttled", list_of(activity.throttled)}};
}

std::string compact(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace millpond::monitor
