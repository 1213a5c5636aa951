#include "protocol/admin/uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "runtime/base/error.h"

namespace millpond::admin {
namespace {

constexpr std::string_view kBeforeName = "nbd+unix:///";
constexpr std::string_view kBeforeSocket = "?socket=";

}  // namespace

std::string nbd_uri(std::string_view name, std::string_view socket) {
  std::string uri = fmt::format("{}{}{}", kBeforeName, name, kBeforeSocket);
  for (const char c : socket) {
    const auto byte = static_cast<unsigned char>(c);
    const bool plain = absl::ascii_isalnum(byte) || std::string_view("/-._~").contains(c);
    uri += plain ? std::string(1, c) : fmt::format("%{:02X}", byte);
  }
  return uri;
}

NbdAddress parse_nbd_uri(std::string_view uri) {
  const size_t query = uri.find(kBeforeSocket);
  if (!uri.starts_with(kBeforeName) || query == std::string_view::npos ||
      uri.ends_with(kBeforeSocket)) {
    throw Error(Code::kInvalid, "'{}' is not of the form {}", uri, nbd_uri("NAME", "PATH"));
  }
  NbdAddress address{std::string(uri.substr(0, query).substr(kBeforeName.size())), ""};
  for (size_t at = query + kBeforeSocket.size(); at < uri.size(); ++at) {
    unsigned byte = 0;
    const bool is_escape =
        uri[at] == '%' && absl::SimpleHexAtoi(std::string(uri.substr(at + 1, 2)), &byte);
    address.socket += is_escape ? static_cast<char>(byte) : uri[at];
    if (is_escape) at += 2;
  }
  return address;
}

}  // namespace millpond::admin
