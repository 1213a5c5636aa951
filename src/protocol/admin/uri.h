// How an NBD client is told where a disk is.
#pragma once

#include <chrono>
#include <string>
#include <string_view>

namespace millpond::admin {

// How long an import or an export waits for a host that has stopped: longer than a restart.
inline constexpr std::chrono::seconds kToolsReconnectFor(20);

// `name` is a valid DISK or DISK@SNAPSHOT, and `socket` is a host's.
std::string nbd_uri(std::string_view name, std::string_view socket);

struct NbdAddress {
  std::string name;
  std::string socket;
};

// Undoes nbd_uri, and does not check the name. Throws kInvalid.
NbdAddress parse_nbd_uri(std::string_view uri);

}  // namespace millpond::admin
