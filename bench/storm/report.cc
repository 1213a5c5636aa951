#include "storm/report.h"

#include <algorithm>

#include "runtime/base/error.h"

namespace millpond::bench {
namespace {

constexpr size_t kIncidentsDescribed = 10;

double ratio(auto dividend, auto divisor) {
  return divisor == 0 ? 0 : static_cast<double>(dividend) / static_cast<double>(divisor);
}

Latencies answered(const Report& report) {
  Latencies sum;
  for (const Latencies& second : report.timeline) sum += second;
  return sum;
}

}  // namespace

Incidents& Incidents::operator+=(const Incidents& other) {
  count += other.count;
  for (const std::string& what : other.first) {
    if (first.size() < kIncidentsDescribed) first.push_back(what);
  }
  return *this;
}

Tally& Tally::operator+=(const Tally& other) {
  latencies += other.latencies;
  written_bytes += other.written_bytes;
  read_bytes += other.read_bytes;
  image_read_bytes += other.image_read_bytes;
  never_issued += other.never_issued;
  lag += other.lag;
  time_to_desktop += other.time_to_desktop;
  wait_to_desktop += other.wait_to_desktop;
  wait += other.wait;
  snapshots += other.snapshots;
  reconnections += other.reconnections;
  read_back_bytes += other.read_back_bytes;
  wrong_reads += other.wrong_reads;
  failures += other.failures;
  return *this;
}

Report& Report::operator+=(const Report& shard) {
  if (shard.seed != seed || shard.workload != workload || shard.closed_loop != closed_loop) {
    throw Error(Code::kInvalid,
                "these are reports of different storms: their seeds or modes differ");
  }
  desktops += shard.desktops;
  hosts += shard.hosts;
  warm_hosts += shard.warm_hosts;
  seconds = std::max(seconds, shard.seconds);
  tally += shard.tally;
  needed_image_bytes += shard.needed_image_bytes;
  node_reads += shard.node_reads;
  undisturbed += shard.undisturbed;
  if (shard.worst_disk.p99_ms > worst_disk.p99_ms) worst_disk = shard.worst_disk;
  timeline.resize(std::max(timeline.size(), shard.timeline.size()));
  for (size_t i = 0; i < shard.timeline.size(); ++i) timeline[i] += shard.timeline[i];
  // Shards may share hosts, and only the first follows the devices.
  minutes.clear();
  settle_seconds = std::max(settle_seconds, shard.settle_seconds);
  clones += shard.clones;
  clone_seconds = std::max(clone_seconds, shard.clone_seconds);
  processes.insert(shard.processes.begin(), shard.processes.end());
  // Every shard watched the whole cluster, and the last to finish saw the most.
  if (shard.devices.pool_bytes > devices.pool_bytes) devices = shard.devices;
  return *this;
}

std::map<std::string, RoleUsage> usage_by_role(const Report& report) {
  const Latencies done = answered(report);
  std::map<std::string, RoleUsage> roles;
  for (const auto& [process, usage] : report.processes) {
    RoleUsage& role = roles[usage.role];
    ++role.processes;
    role.cores += ratio(usage.cpu_seconds, report.seconds);
    role.cpu_us_per_request += ratio(usage.cpu_seconds * 1e6, done.count());
    role.peak_memory_bytes += usage.peak_memory_bytes;
    role.sent_bytes += usage.sent_bytes;
    role.received_bytes += usage.received_bytes;
    role.device_read_bytes += usage.device_read_bytes;
    role.device_written_bytes += usage.device_written_bytes;
  }
  return roles;
}

Summary::Summary(const Report& report) {
  const Latencies done = answered(report);
  const DeviceWrites& devices = report.devices;
  writes_per_second = ratio(done.writes.count(), report.seconds);
  reads_per_second = ratio(done.reads.count(), report.seconds);
  longest_stall_ms =
      in_ms(std::max(report.tally.latencies.writes.max(), report.tally.latencies.reads.max()));
  write_amplification = ratio(devices.log_bytes + devices.pool_bytes, report.tally.written_bytes);
  kept_per_written = ratio(devices.kept_bytes, report.tally.written_bytes);
  log_wraps = ratio(devices.log_bytes, devices.log_capacity_bytes);

  std::map<std::string, RoleUsage> roles = usage_by_role(report);
  const RoleUsage hosts = roles[roles.contains("host") ? "host" : "client"];
  RoleUsage stores;
  for (const auto& [name, role] : roles) {
    if (name == "host" || name == "client" || name == "etcd") continue;
    stores.received_bytes += role.received_bytes;
    stores.device_read_bytes += role.device_read_bytes;
    stores.device_written_bytes += role.device_written_bytes;
  }
  const Tally& tally = report.tally;
  fetched_bytes = hosts.received_bytes;
  fetched_share = ratio(fetched_bytes, tally.image_read_bytes);
  fetched_per_needed = ratio(fetched_bytes, report.needed_image_bytes);
  sent_per_written = ratio(hosts.sent_bytes, tally.written_bytes);
  // The stores may be on other machines, and may also send to each other.
  network_per_guest_byte = ratio(fetched_bytes + std::max(hosts.sent_bytes, stores.received_bytes),
                                 tally.read_bytes + tally.written_bytes);
  device_writes_per_written = ratio(stores.device_written_bytes, tally.written_bytes);
  device_reads_per_read = ratio(stores.device_read_bytes, tally.read_bytes);
}

}  // namespace millpond::bench
