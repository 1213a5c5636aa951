// What the kernel says about the processes of this machine.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "runtime/io/peer.h"
#include "runtime/io/scheduler.h"

namespace millpond::os {

struct ProcessStat {
  std::string program;
  pid_t parent = 0;
  bool zombie = false;  // its first thread has ended
  bool ending = false;
  int threads = 0;
  uint64_t started = 0;
};

// Nothing if there is no such process, or it is hidden from this user.
std::optional<ProcessStat> stat_of(pid_t pid);
const std::string& this_boot();

Peer peer_of(int socket);
// As Env::age_of, when CLOCK_BOOTTIME shows `now`.
std::optional<Duration> age_of(const ProcessName& process, Time now);
bool is_open(uint64_t socket);
uint32_t read_pid_file(const std::string& path);
bool has_other_link(const std::string& path);
// This process, its parent, and so on.
std::vector<ProcessName> lineage();

}  // namespace millpond::os
