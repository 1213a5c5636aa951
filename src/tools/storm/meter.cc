#include "tools/storm/meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "tools/config/config.h"

namespace millpond::bench {
namespace {

std::optional<double> cpu_seconds_of(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return in_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

uint64_t resident_bytes_of(pid_t pid) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

// A counter that has fallen belongs to a node that has restarted.
uint64_t growth(uint64_t before, uint64_t now) { return now >= before ? now - before : now; }

}  // namespace

void Meter::sample_processes(const std::vector<Watched>& processes) {
  static const std::string machine = config::machine_name();
  for (const auto& [role, pid] : processes) {
    const std::optional<double> cpu_seconds = cpu_seconds_of(pid);
    if (!cpu_seconds) continue;
    if (!begun_) cpu_seconds_before_[pid] = *cpu_seconds;
    Usage& usage = usage_[fmt::format("{}/{}", machine, pid)];
    usage.role = role;
    usage.cpu_seconds = *cpu_seconds - cpu_seconds_before_[pid];
    usage.peak_memory_bytes = std::max(usage.peak_memory_bytes, resident_bytes_of(pid));
  }
  begun_ = true;
}

void Meter::sample_devices(const std::vector<NodeCounters>& nodes) {
  for (const NodeCounters& node : nodes) {
    NodeCounters& last = last_seen_.try_emplace(node.name, node).first->second;
    written_.log_bytes += growth(last.log_written_bytes, node.log_written_bytes);
    written_.pool_bytes += growth(last.pool_written_bytes, node.pool_written_bytes);
    last = node;
  }
}

DeviceWrites Meter::device_writes() const {
  DeviceWrites total = written_;
  for (const auto& [name, node] : last_seen_) total.log_capacity_bytes += node.log_capacity_bytes;
  return total;
}

}  // namespace millpond::bench
