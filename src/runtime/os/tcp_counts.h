// What the kernel tells of TCP sockets, beyond the C library's tcp_info.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

namespace millpond::os {

// The start of Linux's tcp_info, whose header cannot be included beside the C library's.
struct TcpCounts {
  // All zeros if the kernel does not tell.
  static TcpCounts of(int socket);

  uint8_t state = 0;
  std::array<uint8_t, 111> unused{};
  uint64_t max_pacing_rate = 0;
  uint64_t bytes_acked = 0;
  uint64_t bytes_received = 0;
};

// Whether `matches` holds for any connection of this network namespace, whichever process has it.
// False where the kernel lists none, and throws if it fails for now. It takes milliseconds.
bool is_any_connection(const std::function<bool(const TcpCounts&)>& matches);

}  // namespace millpond::os
