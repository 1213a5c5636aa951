// The parts of a network address.
#pragma once

#include <string>
#include <string_view>

namespace millpond {

// "10.0.0.1" for "10.0.0.1:2379", and "::1" for "[::1]:2379". The port may be absent.
inline std::string host_of(std::string_view address) {
  if (address.starts_with('[')) return std::string(address.substr(1, address.find(']') - 1));
  return std::string(address.substr(0, address.find(':')));
}

// An IPv6 address stands in brackets before a port. Other hosts pass through these unchanged.
inline std::string bracketed(const std::string& host) {
  return host.contains(':') && !host.starts_with('[') ? "[" + host + "]" : host;
}
inline std::string unbracketed(const std::string& host) {
  return host.starts_with('[') && host.ends_with(']') ? host_of(host) : host;
}

}  // namespace millpond
