#include "tools/storm/report.h"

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
  never_issued += other.never_issued;
  lag += other.lag;
  time_to_desktop += other.time_to_desktop;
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
  undisturbed += shard.undisturbed;
  if (shard.worst_disk.p99_ms > worst_disk.p99_ms) worst_disk = shard.worst_disk;
  timeline.resize(std::max(timeline.size(), shard.timeline.size()));
  for (size_t i = 0; i < shard.timeline.size(); ++i) timeline[i] += shard.timeline[i];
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
    role.cpu_us_per_request +=
        ratio(usage.cpu_seconds * 1e6, done.writes.count() + done.reads.count());
    role.peak_memory_bytes += usage.peak_memory_bytes;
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
  log_wraps = ratio(devices.log_bytes, devices.log_capacity_bytes);
}

}  // namespace millpond::bench
