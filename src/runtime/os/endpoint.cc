#include "runtime/os/endpoint.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <cstring>
#include <memory>

#include "runtime/base/address.h"

namespace millpond::os {

namespace {

Endpoint unix_endpoint(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    throw Error(Code::kInvalid, "the socket path {} is longer than {} bytes: choose a shorter one",
                path, sizeof address.sun_path - 1);
  }
  path.copy(address.sun_path, path.size());
  Endpoint endpoint{.size = sizeof address};
  std::memcpy(&endpoint.storage, &address, sizeof address);
  return endpoint;
}

bool is_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

}  // namespace

std::vector<Endpoint> Endpoint::resolve(const std::string& address, Lookup lookup) {
  if (address.starts_with('/')) return {unix_endpoint(address)};
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos || colon == 0 || !is_port(address.substr(colon + 1))) {
    throw Error(Code::kInvalid, "'{}' is not an address: write HOST:PORT", address);
  }
  const std::string host = unbracketed(address.substr(0, colon));

  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == Lookup::kNames ? 0 : AI_NUMERICHOST),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[colon + 1], &hints, &found)) {
    if (lookup == Lookup::kNumbersOnly) return {};
    if (error == EAI_SYSTEM) throw failure(errno, "look up", host, Code::kUnavailable);
    throw Error(Code::kUnavailable, "cannot look up {}: {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(found, freeaddrinfo);
  std::vector<Endpoint> endpoints;
  for (; found != nullptr; found = found->ai_next) {
    endpoints.push_back({.size = found->ai_addrlen});
    std::memcpy(&endpoints.back().storage, found->ai_addr, found->ai_addrlen);
  }
  return endpoints;
}

Endpoint Endpoint::near_end(int socket) {
  Endpoint endpoint;
  getsockname(socket, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.size);
  return endpoint;
}

Endpoint Endpoint::far_end(int socket) {
  Endpoint endpoint;
  getpeername(socket, reinterpret_cast<sockaddr*>(&endpoint.storage), &endpoint.size);
  return endpoint;
}

// SO_REUSEADDR on both kinds of socket: a restarted server must get its port back, also from an
// outgoing connection that happened to be given it.
Descriptor Endpoint::make_socket() const {
  Descriptor fd(::socket(family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  set_option(fd.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  if (is_tcp() && is_loopback()) leave_unpaced(fd);
  return fd;
}

Descriptor Endpoint::bind(std::string_view address) const {
  Descriptor fd = make_socket();
  must(fd ? ::bind(fd.get(), get(), size) : -1, "listen on", address);
  return fd;
}

std::string Endpoint::host() const {
  std::array<char, NI_MAXHOST> text{};
  getnameinfo(get(), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  // An IPv6 listener sees its IPv4 clients behind this prefix.
  constexpr std::string_view kMapped = "::ffff:";
  const std::string host = text.data();
  return host.starts_with(kMapped) && host.contains('.') ? host.substr(kMapped.size()) : host;
}

std::string Endpoint::port() const {
  std::array<char, NI_MAXSERV> text{};
  getnameinfo(get(), size, nullptr, 0, text.data(), text.size(), NI_NUMERICSERV);
  return text.data();
}

bool Endpoint::is_loopback() const {
  const std::string text = host();
  return text.starts_with("127.") || text == "::1";
}

void leave_unpaced(const Descriptor& socket) {
  constexpr std::string_view kUnpaced = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
}

}  // namespace millpond::os
