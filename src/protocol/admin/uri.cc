#include "protocol/admin/uri.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

namespace millpond::admin {

std::string nbd_uri(std::string_view name, std::string_view socket) {
  std::string uri = fmt::format("nbd+unix:///{}?socket=", name);
  for (const char c : socket) {
    const auto byte = static_cast<unsigned char>(c);
    const bool plain = absl::ascii_isalnum(byte) || std::string_view("/-._~").contains(c);
    uri += plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return uri;
}

}  // namespace millpond::admin
