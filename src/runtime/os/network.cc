#include "runtime/os/network.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include "runtime/io/task_group.h"
#include "runtime/os/names.h"
#include "runtime/os/silence.h"
#include "runtime/os/socket_file.h"

namespace millpond::os {

namespace {

std::unique_ptr<Stream> make_stream(Loop& loop, Descriptor fd) {
  using enum Socket::Route;
  const Endpoint near = Endpoint::near_end(fd.get());
  if (!near.is_tcp()) {
    // It does not grow as TCP's does, and the default takes five turns for a reply of 1 MiB. The
    // kernel grants no more than net.core.wmem_max.
    set_option(fd.get(), SOL_SOCKET, SO_SNDBUF, kMiB);
    return Socket::stream(loop, std::move(fd), kUnix);
  }
  const Endpoint far = Endpoint::far_end(fd.get());
  const bool is_local = far.is_loopback() || far.host() == near.host();
  set_option(fd.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // Only now is a peer at one of the machine's own addresses known for that.
  if (is_local) leave_unpaced(fd);
  keep_asking(fd.get());
  return Socket::stream(loop, std::move(fd), is_local ? kLocalTcp : kRemoteTcp);
}

// Zero, or an errno.
Task<int> establish(Loop& loop, int socket, const Endpoint& endpoint) {
  while (::connect(socket, endpoint.get(), endpoint.size) != 0) {
    if (errno == EINPROGRESS) break;
    if (errno != EAGAIN || endpoint.family() != AF_UNIX) co_return errno;
    co_await loop.sleep(10ms);  // the listener's queue is full
  }
  if (endpoint.family() == AF_UNIX) co_return 0;
  co_await loop.driver().wait_ready(socket, POLLOUT);
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  // With nobody listening on a local port, TCP can connect a socket to itself.
  const Endpoint near = Endpoint::near_end(socket);
  const bool to_itself = near.port() == endpoint.port() && near.host() == endpoint.host();
  co_return to_itself ? ECONNREFUSED : error;
}

class SocketListener final : public Listener {
 public:
  SocketListener(Loop& loop, const std::string& address, const std::string& group)
      : loop_(loop), address_(address) {
    const Endpoint endpoint = Endpoint::resolve(address, Endpoint::Lookup::kNames).front();
    if (endpoint.family() == AF_UNIX) file_.emplace(address, endpoint);
    socket_ = endpoint.bind(address);
    if (file_) {
      file_->restrict_to(group);
    } else {
      address_.replace(address.rfind(':') + 1, std::string::npos,
                       Endpoint::near_end(socket_.get()).port());
    }
    must(::listen(socket_.get(), SOMAXCONN), "listen on", address);
    proxy_ = make_proxy(socket_.get(), POLLIN);
  }

  Task<std::unique_ptr<Stream>> accept() override {
    // One a turn, so that the handshakes of a crowd do not hold up those who are connected.
    co_await loop_.sleep(0ns);
    for (bool warned = false;; warned = true) {
      Result<std::unique_ptr<Stream>> stream = co_await attempt(accept_next());
      if (stream) co_return std::move(*stream);
      // Out of descriptors or memory. Connections stay queued until some are freed.
      if (!warned) spdlog::warn("{}", stream.error().what());
      co_await loop_.sleep(50ms);
    }
  }

  std::string address() const override { return address_; }

 private:
  Task<std::unique_ptr<Stream>> accept_next() {
    while (true) {
      Descriptor fd(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (fd) co_return make_stream(loop_, std::move(fd));
      if (errno == ECONNABORTED || errno == EINTR) continue;
      if (errno != EAGAIN) throw failure(errno, "accept on", address_);
      co_await loop_.driver().wait_ready(proxy_.get(), POLLIN);
    }
  }

  Loop& loop_;
  std::string address_;
  std::optional<SocketFile> file_;
  Descriptor socket_;
  Descriptor proxy_;  // so that the address is free as soon as the socket is closed
};

}  // namespace

Task<std::unique_ptr<Stream>> connect(Loop& loop, std::string address) {
  // A name's address that never answers must leave time for the next.
  constexpr Duration kPatienceWithOneOfMany = 700ms;
  const std::vector<Endpoint> endpoints = co_await look_up(loop, address);
  int error = 0;
  for (const Endpoint& endpoint : endpoints) {
    Descriptor fd = endpoint.make_socket();
    if (!fd) {
      error = errno;
    } else if (&endpoint == &endpoints.back()) {
      error = co_await establish(loop, fd.get(), endpoint);
    } else {
      error = (co_await attempt(
                   with_timeout(loop, kPatienceWithOneOfMany, establish(loop, fd.get(), endpoint))))
                  .value_or(ETIMEDOUT);
    }
    if (error == 0) co_return make_stream(loop, std::move(fd));
  }
  throw failure(error, "connect to", address, Code::kUnavailable);
}

std::unique_ptr<Listener> listen(Loop& loop, const std::string& address, const std::string& group) {
  return std::make_unique<SocketListener>(loop, address, group);
}

}  // namespace millpond::os
