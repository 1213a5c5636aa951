// runtime/io/tripwire.h over Linux's TCP, with its MD5 signatures (RFC 2385).
#include <linux/net_tstamp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "runtime/os/endpoint.h"
#include "runtime/os/loop.h"
#include "runtime/os/network.h"
#include "runtime/os/tcp_counts.h"

namespace millpond::os {
namespace {

// Linux acknowledges at once only what exceeds a full segment, so a tripwire's are tiny. No path
// has such a limit of its own, and so it also tells a listener which connections are tripwires.
constexpr int kTripwireSegment = 100;
constexpr size_t kPullBytes = kTripwireSegment + 2;
// An anchor's thread sleeps until this much has come.
constexpr int kUnreadBytes = 32 * kKiB;
constexpr size_t kMostUnclaimed = 256;
constexpr Duration kTripwireAwaited = 500ms;

int segment_of(int socket) {
  int segment = 0;
  socklen_t size = sizeof segment;
  getsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &segment, &size);
  return segment;
}

template <class T>
void require_option(int socket, int level, int name, const T& value, std::string_view action) {
  if (setsockopt(socket, level, name, &value, sizeof value) != 0)
    throw failure(errno, action, "a tripwire", Code::kUnavailable);
}

void sign_segments(int socket, const std::string& key) {
  CHECK(key.size() == kTripwireKeyBytes);
  tcp_md5sig option{};
  option.tcpm_addr = Endpoint::far_end(socket).storage;
  // This removes a key that is not there. A stack that allows that ignores the option.
  if (setsockopt(socket, IPPROTO_TCP, TCP_MD5SIG, &option, sizeof option) == 0)
    throw Error(Code::kUnavailable, "this network stack does not sign segments");
  option.tcpm_keylen = key.size();
  std::ranges::copy(key, option.tcpm_key);
  require_option(socket, IPPROTO_TCP, TCP_MD5SIG, option, "sign");
}

void reset_at_close(int socket) {
  require_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0}, "set up");
}

std::string name_of(const Endpoint& end) { return fmt::format("{}:{}", end.host(), end.port()); }

// An anchor sends nothing, so its limit on pacing is free to hold its owner, for any process to
// see.
uint64_t mark_of(uint64_t owner) { return owner >> 2 | uint64_t{1} << 62; }

class TcpTripwire final : public Tripwire {
 public:
  TcpTripwire(Loop& loop, Descriptor fd)
      : loop_(loop),
        fd_(std::move(fd)),
        is_local_(is_within_machine(fd_.get())),
        start_(TcpCounts::of(fd_.get()).bytes_acked) {
    constexpr std::string_view kUnpaced = "reno";
    setsockopt(fd_.get(), IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
    // Linux takes a rate of zero for none. One that began under BBR would go on being paced, and
    // each second segment would wait for a timer.
    set_option(fd_.get(), SOL_SOCKET, SO_MAX_PACING_RATE, 0);
    set_option(fd_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    reset_at_close(fd_.get());
    require_option<int>(fd_.get(), SOL_SOCKET, SO_TIMESTAMPING, SOF_TIMESTAMPING_OPT_TSONLY,
                        "set up");
    const int segment = segment_of(fd_.get());
    if (segment == 0 || segment > kTripwireSegment)
      throw Error(Code::kUnavailable, "this network stack does not make small segments");
  }

  std::string name() const override { return name_of(Endpoint::near_end(fd_.get())); }
  void sign(const std::string& key) override { sign_segments(fd_.get(), key); }
  uint64_t acknowledged() const override { return acknowledged_; }

  // Within one machine the answer has nearly always come when the send returns.
  uint64_t pull() override {
    const uint64_t place = sent_ + kPullBytes;
    if (is_local_) {
      note_sent(send(fd_.get(), zeros_.data(), kPullBytes, MSG_NOSIGNAL | MSG_EOR));
      count();
    }
    if (acknowledged_ < place) send_and_be_woken();
    return place;
  }

  Task<> wait() override {
    const int events = co_await loop_.driver().wait_ready(fd_.get(), POLLIN | POLLRDHUP | POLLERR);
    std::array<mmsghdr, 8> notes{};
    if (events != POLLERR ||
        recvmmsg(fd_.get(), notes.data(), notes.size(), MSG_ERRQUEUE, nullptr) <= 0) {
      throw Error(Code::kUnavailable, "the tripwire was cut");
    }
    count();
  }

 private:
  // Its acknowledgement leaves a note in the socket's queue of errors. Each segment is a record of
  // its own: the kernel would hold back the second, or sign the two as one for the card to divide.
  void send_and_be_woken() {
    iovec half{zeros_.data(), kPullBytes / 2};
    const uint32_t note = SOF_TIMESTAMPING_TX_ACK;
    const cmsghdr head{
        .cmsg_len = CMSG_LEN(sizeof note), .cmsg_level = SOL_SOCKET, .cmsg_type = SO_TIMESTAMPING};
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof note)> control{};
    std::memcpy(control.data(), &head, sizeof head);
    std::memcpy(control.data() + CMSG_LEN(0), &note, sizeof note);
    std::array<mmsghdr, 2> both{};
    both[0].msg_hdr = both[1].msg_hdr = {.msg_iov = &half, .msg_iovlen = 1};
    both[1].msg_hdr.msg_control = control.data();
    both[1].msg_hdr.msg_controllen = control.size();
    sendmmsg(fd_.get(), both.data(), both.size(), MSG_NOSIGNAL | MSG_EOR);
    note_sent(both[0].msg_len + both[1].msg_len);
  }

  void note_sent(ssize_t bytes) {
    sent_ += kPullBytes;
    if (bytes == static_cast<ssize_t>(kPullBytes)) return;
    is_broken_ = true;
    shutdown(fd_.get(), SHUT_RD);  // which ends the wait
  }

  void count() {
    const uint64_t bytes = TcpCounts::of(fd_.get()).bytes_acked;
    if (!is_broken_ && bytes > start_) acknowledged_ = bytes - start_;
  }

  Loop& loop_;
  Descriptor fd_;
  bool is_local_;
  uint64_t start_;
  std::array<uint8_t, kPullBytes> zeros_{};
  uint64_t sent_ = 0;
  uint64_t acknowledged_ = 0;
  bool is_broken_ = false;
};

class TcpAnchor final : public Anchor {
 public:
  TcpAnchor(Loop& loop, Descriptor fd, const std::string& key, uint64_t owner)
      : loop_(loop), fd_(std::move(fd)) {
    const int socket = fd_.get();
    reset_at_close(socket);
    require_option(socket, SOL_SOCKET, SO_MAX_PACING_RATE, mark_of(owner), "mark");
    // Nobody can listen on its port while it holds, not even a start that cannot see its mark.
    require_option(socket, SOL_SOCKET, SO_REUSEADDR, 0, "set up");
    require_option(socket, SOL_SOCKET, SO_RCVLOWAT, kUnreadBytes, "set up");
    require_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 2, "set up");
    require_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1, "set up");
    require_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 2, "set up");
    require_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1, "set up");
    sign_segments(socket, key);
    if (received() != 0) throw Error(Code::kUnavailable, "a tripwire has brought unsigned bytes");
    proxy_ = make_proxy(socket, POLLIN | POLLRDHUP);
  }
  ~TcpAnchor() override { cut(); }

  uint64_t received() const override { return TcpCounts::of(fd_.get()).bytes_received; }

  Task<> hold() override {
    do {
      co_await loop_.driver().wait_ready(proxy_.get(), POLLIN);
    } while (!is_cut_ && discard());
  }

  // Closing would do nothing while a child has the socket. One that is shut down resets new bytes.
  void cut() override {
    if (std::exchange(is_cut_, true)) return;
    const sockaddr nowhere{.sa_family = AF_UNSPEC};
    if (::connect(fd_.get(), &nowhere, sizeof nowhere) != 0)
      CHECK(shutdown(fd_.get(), SHUT_RDWR) == 0 || errno == ENOTCONN);
  }

 private:
  bool discard() {
    const ssize_t size = recv(fd_.get(), nullptr, kMiB, MSG_TRUNC);
    return size > 0 || (size < 0 && errno == EAGAIN);
  }

  Loop& loop_;
  Descriptor fd_;
  Descriptor proxy_;
  bool is_cut_ = false;
};

class TcpAnchorage final : public Anchorage {
 public:
  TcpAnchorage(Loop& loop, Listener& listener, uint64_t owner) : loop_(loop), owner_(owner) {
    divert(listener, [known = std::weak_ptr(unclaimed_)](Descriptor& fd) {
      const std::shared_ptr<Unclaimed> unclaimed = known.lock();
      const int segment = segment_of(fd.get());
      if (!unclaimed || segment == 0 || segment > kTripwireSegment) return;
      if (unclaimed->all.size() == kMostUnclaimed) unclaimed->all.pop_front();
      std::string name = name_of(Endpoint::far_end(fd.get()));
      std::erase_if(unclaimed->all, [&](const Arrival& old) { return old.name == name; });
      unclaimed->all.push_back({std::move(name), std::move(fd)});
      unclaimed->arrived.notify_all();
    });
  }

  Task<std::unique_ptr<Anchor>> anchor(std::string name, std::string key) override {
    Descriptor fd = co_await claim(std::move(name));
    auto made = std::make_unique<TcpAnchor>(loop_, std::move(fd), key, owner_);
    // This shows that the connection is the kernel's own, and that the next start would find it.
    if (!is_listed_) is_listed_ = co_await loop_.has_anchors(owner_);
    if (!is_listed_) throw Error(Code::kUnavailable, "this kernel does not list its connections");
    co_return made;
  }

 private:
  struct Arrival {
    std::string name;
    Descriptor fd;
  };
  struct Unclaimed {
    std::deque<Arrival> all;
    Condition arrived;
  };

  Task<Descriptor> claim(std::string name) {
    std::deque<Arrival>& all = unclaimed_->all;
    for (const Time limit = loop_.now() + kTripwireAwaited;;) {
      if (const auto found = std::ranges::find(all, name, &Arrival::name); found != all.end()) {
        Descriptor fd = std::move(found->fd);
        all.erase(found);
        co_return fd;
      }
      if (!co_await unclaimed_->arrived.wait_until(limit))
        throw Error(Code::kUnavailable, "no tripwire has come from {}", name);
    }
  }

  Loop& loop_;
  uint64_t owner_;
  bool is_listed_ = false;
  std::shared_ptr<Unclaimed> unclaimed_ = std::make_shared<Unclaimed>();
};

}  // namespace

Task<std::unique_ptr<Tripwire>> Loop::lay_tripwire(std::string address) {
  Descriptor fd = co_await connect_socket(*this, std::move(address), kTripwireSegment);
  co_return std::make_unique<TcpTripwire>(*this, std::move(fd));
}

std::unique_ptr<Anchorage> Loop::anchorage(Listener& listener, uint64_t owner) {
  return std::make_unique<TcpAnchorage>(*this, listener, owner);
}

Task<bool> Loop::has_anchors(uint64_t owner) {
  return compute_urgently(*this, [mark = mark_of(owner)] {
    return is_any_connection(
        [mark](const TcpCounts& each) { return each.max_pacing_rate == mark; });
  });
}

}  // namespace millpond::os
