// Who is at the other end of a connection, as far as the kernel can tell.
#pragma once

#include <cstdint>
#include <string>

namespace millpond {

// A name for one process that, unlike its pid, is never given to another.
struct ProcessName {
  std::string boot;      // of its machine
  uint32_t pid = 0;      // zero if it is not known
  uint64_t started = 0;  // in clock ticks since the boot; zero if that is hidden
};

struct Peer {
  std::string address;  // of a TCP peer, with no port
  ProcessName process;  // of a unix socket's
  std::string program;
  uint32_t user = 0;    // of a unix socket's
  uint64_t socket = 0;  // names its end of a unix socket, if that can be seen
  bool boots = false;   // it is a QEMU whose arguments show that it loads no memory
};

}  // namespace millpond
