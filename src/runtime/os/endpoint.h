// Socket addresses, to and from the text of Env's.
#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "runtime/os/descriptor.h"

namespace millpond::os {

struct Endpoint {
  enum class Lookup : uint8_t { kNumbersOnly, kNames };

  // Throws kInvalid for a malformed address. Looking up names blocks, and throws kUnavailable if it
  // fails; without it, a name gives no endpoints.
  static std::vector<Endpoint> resolve(const std::string& address, Lookup lookup);
  static Endpoint near_end(int socket);
  static Endpoint far_end(int socket);

  int family() const { return storage.ss_family; }
  bool is_tcp() const { return family() == AF_INET || family() == AF_INET6; }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  // A non-blocking socket that can connect to it, or nothing, with errno set.
  Descriptor make_socket() const;
  // One that is bound to it. Throws kBusy if it is taken; `address` is for the message.
  Descriptor bind(std::string_view address) const;

  // For TCP only.
  std::string host() const;
  std::string port() const;
  bool is_loopback() const;

  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
};

// For TCP within a machine, where nothing is congested. It belongs before a socket connects or
// listens: one that begins under BBR stays paced, whatever takes BBR's place.
void leave_unpaced(const Descriptor& socket);

}  // namespace millpond::os
