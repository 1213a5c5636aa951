// What a storm costs the processes and devices that serve it. It is sampled as the storm goes,
// since a process that is killed takes its counters with it. It belongs to one thread.
#pragma once

#include "storm/report.h"
#include "storm/site.h"
#include "storm/sockets.h"

namespace millpond::bench {

// By all of them, since they started.
uint64_t device_bytes_written_by(const std::vector<Watched>& processes);

// The first sample of each kind is the zero from which the rest count.
class Meter {
 public:
  void sample_sockets(const std::vector<Watched>& processes);
  // And their sockets.
  void sample_processes(const std::vector<Watched>& processes);
  void sample_devices(const std::vector<NodeCounters>& nodes);

  const std::map<std::string, Usage>& usage() const { return usage_; }
  DeviceWrites device_writes() const;
  Totals totals() const;

 private:
  bool begun_ = false;
  SocketMeter sockets_;
  std::map<pid_t, Usage> before_;
  std::map<std::string, Usage> usage_;
  std::map<std::string, NodeCounters> last_seen_;
  DeviceWrites written_;
};

}  // namespace millpond::bench
