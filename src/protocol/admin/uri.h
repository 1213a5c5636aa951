// How an NBD client is told where a disk is.
#pragma once

#include <string>
#include <string_view>

namespace millpond::admin {

// `name` is a valid DISK or DISK@SNAPSHOT, and `socket` is a host's.
std::string nbd_uri(std::string_view name, std::string_view socket);

}  // namespace millpond::admin
