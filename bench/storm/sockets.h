// What other processes of this machine have sent and received over TCP, as the kernel counts it. So
// any storage is measured alike, and none is asked about itself.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <vector>

namespace millpond::bench {

struct Traffic {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
};

// Counts from its first sample. It misses what a connection carries after the last that sees it.
class SocketMeter {
 public:
  void sample(const std::vector<pid_t>& pids);
  Traffic of(pid_t pid) const { return totals_.contains(pid) ? totals_.at(pid) : Traffic{}; }

 private:
  struct Socket {
    pid_t owner = 0;  // none of those watched, if zero
    Traffic seen;
  };

  void find_owners(const std::vector<pid_t>& pids);

  bool begun_ = false;
  std::map<uint64_t, Socket> sockets_;  // by inode
  std::map<pid_t, Traffic> totals_;
};

}  // namespace millpond::bench
