#include "os/network.h"

#include <fcntl.h>
#include <grp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/endpoint.h"
#include "os/silence.h"

namespace millpond::os {

namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

// SO_REUSEADDR on both kinds of socket: a restarted server must get its port back, also from an
// outgoing connection that happened to be given it.
Descriptor make_socket(const Endpoint& endpoint) {
  Descriptor fd(::socket(endpoint.family(), SOCK_STREAM | kSocketFlags, 0));
  if (fd) set_option(fd.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  return fd;
}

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
  if (is_local) {
    // Nothing on one machine is congested, and where BBR is the default it would pace our bursts.
    constexpr std::string_view kUnpaced = "reno";
    setsockopt(fd.get(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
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

// The name of a listening unix socket, held by a lock so that two starting processes cannot each
// take the other's socket for a stale one.
class SocketFile {
 public:
  SocketFile(const std::string& path, const Endpoint& endpoint) : path_(path) {
    const std::string lock = path + ".lock";
    lock_ = Descriptor(must(::open(lock.c_str(), O_CREAT | O_RDWR | O_NOFOLLOW | O_CLOEXEC, 0600),
                            "create", lock));
    if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) throw in_use();
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) return;
    if (!S_ISSOCK(status.st_mode)) {
      throw Error(Code::kExists, "{} exists and is not a socket: choose another path", path);
    }
    const Descriptor trial = make_socket(endpoint);
    if (::connect(trial.get(), endpoint.get(), endpoint.size) == 0 || errno != ECONNREFUSED) {
      throw in_use();
    }
    must(::unlink(path.c_str()), "remove the stale socket", path);
  }
  SocketFile(const SocketFile&) = delete;
  SocketFile& operator=(const SocketFile&) = delete;
  ~SocketFile() { ::unlink(path_.c_str()); }

  // Nobody can connect before listen(), so there is no race between bind() and this.
  void restrict_to(const std::string& group) const {
    if (!group.empty()) {
      must(lchown(path_.c_str(), -1, find_group(group)), "change the group of", path_);
    }
    must(chmod(path_.c_str(), group.empty() ? 0600 : 0660), "change the mode of", path_);
  }

 private:
  static gid_t find_group(const std::string& name) {
    struct group entry{};
    struct group* found = nullptr;
    std::vector<char> scratch(kMiB);
    getgrnam_r(name.c_str(), &entry, scratch.data(), scratch.size(), &found);
    if (found == nullptr) throw Error(Code::kNotFound, "there is no group named {}", name);
    return entry.gr_gid;
  }

  Error in_use() const { return {Code::kBusy, "another process is listening on {}", path_}; }

  std::string path_;
  Descriptor lock_;
};

class SocketListener final : public Listener {
 public:
  SocketListener(Loop& loop, const std::string& address, const std::string& group)
      : loop_(loop), address_(address) {
    const Endpoint endpoint = Endpoint::resolve(address, Endpoint::Lookup::kNames).front();
    if (endpoint.family() == AF_UNIX) file_.emplace(address, endpoint);
    socket_ = make_socket(endpoint);
    must(socket_.get(), "listen on", address);
    must(bind(socket_.get(), endpoint.get(), endpoint.size), "listen on", address);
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
    while (true) {
      Descriptor fd(accept4(socket_.get(), nullptr, nullptr, kSocketFlags));
      const int error = errno;
      if (fd) {
        starved_ = false;
        co_return make_stream(loop_, std::move(fd));
      }
      if (error == EAGAIN) {
        co_await loop_.driver().wait_ready(proxy_.get(), POLLIN);
      } else if (error != ECONNABORTED && error != EINTR) {
        // Out of descriptors or memory. The connection stays queued until some are freed.
        if (!std::exchange(starved_, true)) {
          spdlog::warn("{}", failure(error, "accept on", address_).what());
        }
        co_await loop_.sleep(50ms);
      }
    }
  }

  std::string address() const override { return address_; }

 private:
  Loop& loop_;
  std::string address_;
  std::optional<SocketFile> file_;
  Descriptor socket_;
  Descriptor proxy_;  // so that the address is free as soon as the socket is closed
  bool starved_ = false;
};

}  // namespace

Task<std::unique_ptr<Stream>> connect(Loop& loop, std::string address) {
  const auto endpoints = std::make_shared<std::vector<Endpoint>>(
      Endpoint::resolve(address, Endpoint::Lookup::kNumbersOnly));
  if (endpoints->empty()) {
    co_await loop.blocking().run([endpoints, address] {
      *endpoints = Endpoint::resolve(address, Endpoint::Lookup::kNames);
    });
  }
  int error = 0;
  for (const Endpoint& endpoint : *endpoints) {
    Descriptor fd = make_socket(endpoint);
    error = fd ? co_await establish(loop, fd.get(), endpoint) : errno;
    if (error == 0) co_return make_stream(loop, std::move(fd));
  }
  throw failure(error, "connect to", address, Code::kUnavailable);
}

std::unique_ptr<Listener> listen(Loop& loop, const std::string& address, const std::string& group) {
  return std::make_unique<SocketListener>(loop, address, group);
}

}  // namespace millpond::os
