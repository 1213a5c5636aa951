#include "storm/meter.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "runtime/os/heap.h"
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

// Since the process started. Nothing once it has ended.
std::optional<Usage> usage_of(pid_t pid) {
  const std::optional<double> cpu_seconds = cpu_seconds_of(pid);
  if (!cpu_seconds) return std::nullopt;
  Usage usage{.cpu_seconds = *cpu_seconds, .peak_memory_bytes = os::resident_bytes_of(pid)};
  std::ifstream counters(fmt::format("/proc/{}/io", pid));
  std::string name;
  for (uint64_t value = 0; counters >> name >> value;) {
    if (name == "read_bytes:") usage.device_read_bytes = value;
    if (name == "write_bytes:") usage.device_written_bytes = value;
  }
  return usage;
}

// A counter that has fallen belongs to a node that has restarted.
uint64_t growth(uint64_t before, uint64_t now) { return now >= before ? now - before : now; }

}  // namespace

uint64_t device_bytes_written_by(const std::vector<Watched>& processes) {
  uint64_t bytes = 0;
  for (const Watched& process : processes) {
    bytes += usage_of(process.pid).value_or(Usage{}).device_written_bytes;
  }
  return bytes;
}

void Meter::sample_sockets(const std::vector<Watched>& processes) {
  std::vector<pid_t> pids;
  pids.reserve(processes.size());
  for (const Watched& process : processes) pids.push_back(process.pid);
  sockets_.sample(pids);
}

void Meter::sample_processes(const std::vector<Watched>& processes) {
  static const std::string machine = config::machine_name();
  sample_sockets(processes);
  for (const auto& [role, pid] : processes) {
    const std::optional<Usage> now = usage_of(pid);
    if (!now) continue;
    if (!begun_) before_[pid] = *now;
    const Usage& before = before_[pid];
    Usage& usage = usage_[fmt::format("{}/{}", machine, pid)];
    usage.role = role;
    usage.cpu_seconds = now->cpu_seconds - before.cpu_seconds;
    usage.peak_memory_bytes = std::max(usage.peak_memory_bytes, now->peak_memory_bytes);
    // A process that has ended and not been reaped has a clock, but no counters.
    if (now->peak_memory_bytes == 0) continue;
    usage.device_read_bytes = now->device_read_bytes - before.device_read_bytes;
    usage.device_written_bytes = now->device_written_bytes - before.device_written_bytes;
    usage.sent_bytes = sockets_.of(pid).sent_bytes;
    usage.received_bytes = sockets_.of(pid).received_bytes;
  }
  begun_ = true;
}

void Meter::sample_devices(const std::vector<NodeCounters>& nodes) {
  for (const NodeCounters& node : nodes) {
    NodeCounters& last = last_seen_.try_emplace(node.name, node).first->second;
    written_.log_bytes += growth(last.log_written_bytes, node.log_written_bytes);
    written_.pool_bytes += growth(last.pool_written_bytes, node.pool_written_bytes);
    written_.kept_bytes += static_cast<int64_t>(node.pool_used_bytes - last.pool_used_bytes);
    last = node;
  }
}

Totals Meter::totals() const {
  Totals totals{.devices = device_writes()};
  for (const auto& [process, usage] : usage_) {
    if (usage.role == "host") totals.sent_bytes += usage.sent_bytes;
  }
  return totals;
}

DeviceWrites Meter::device_writes() const {
  DeviceWrites total = written_;
  for (const auto& [name, node] : last_seen_) total.log_capacity_bytes += node.log_capacity_bytes;
  return total;
}

}  // namespace millpond::bench
