// The driver for where io_uring is blocked: epoll for sockets, and threads for files.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "runtime/os/driver.h"

namespace millpond::os {

namespace {

static_assert(EPOLLIN == POLLIN && EPOLLOUT == POLLOUT && EPOLLERR == POLLERR &&
              EPOLLHUP == POLLHUP);

ssize_t or_errno(ssize_t result) { return result < 0 ? -errno : result; }

// Hears of a descriptor's events for as long as it lives.
class Watch {
 public:
  Watch(int epoll, int fd, uint32_t events) : epoll_(epoll), fd_(fd) {
    epoll_event event{.events = events, .data = {.ptr = this}};
    must(epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &event), "watch", "a descriptor");
  }
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  virtual void notify(uint32_t events) = 0;

 protected:
  ~Watch() { epoll_ctl(epoll_, EPOLL_CTL_DEL, fd_, nullptr); }

 private:
  int epoll_;
  int fd_;
};

// Where one turn's receives land, one after another.
class Arena {
 public:
  std::span<uint8_t> space() {
    return {memory_.mutable_data() + used_, std::min(memory_.size() - used_, kMaxReceiveBytes)};
  }
  void use(size_t size) { used_ += size; }
  void clear() { used_ = 0; }

 private:
  static constexpr size_t kMaxReceiveBytes = 128 * kKiB;

  Bytes memory_ = Bytes::allocate(4 * kMiB);
  size_t used_ = 0;
};

// Edge-triggered: it remembers that it may read or write until a short transfer says otherwise.
class EpollSocket final : public Socket, private Watch {
 public:
  EpollSocket(Descriptor fd, Agenda& agenda, int epoll, Arena& arena)
      : Socket(std::move(fd), agenda),
        Watch(epoll, Socket::fd(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET),
        arena_(arena) {}

 private:
  void notify(uint32_t events) override {
    if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) ending_ = true;
    if ((events & EPOLLIN) != 0) readable_ = true;
    if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) writable_ = true;
    if (wants_to_send() || readable_ || ending_) schedule();
  }

  void serve() override {
    if (writable_ && wants_to_send()) send();
    if ((readable_ || ending_) && wants_to_receive()) receive();
  }

  void send() {
    const ssize_t result = or_errno(sendmsg(fd(), &outbox_.offer(), MSG_NOSIGNAL));
    writable_ = result != -EAGAIN;
    on_sent(result);
  }

  void receive() {
    const bool direct = inbox_.wants_bulk();
    const std::span<uint8_t> space = direct ? inbox_.open_gap() : arena_.space();
    if (space.empty()) return schedule();
    const ssize_t result = or_errno(recv(fd(), space.data(), space.size(), 0));
    const size_t count = std::max<ssize_t>(result, 0);
    if (direct) {
      inbox_.close_gap(count);
    } else if (count > 0) {
      inbox_.lend(space.first(count));
      arena_.use(count);
    }
    readable_ = result < 0 ? result != -EAGAIN : count == space.size();
    on_received(result);
  }

  Arena& arena_;
  bool readable_ = false;
  bool writable_ = true;
  bool ending_ = false;  // no event will follow, so read on to the end
};

struct Readiness final : Watch {
  using Watch::Watch;
  void notify(uint32_t /*events*/) override { arrived.notify_all(); }

  Condition arrived;
};

// Set again only for an earlier deadline: most timers are cancelled, and a needless wake-up now and
// then costs less than a system call each turn.
class Alarm final : private Descriptor, private Watch {
 public:
  explicit Alarm(int epoll)
      : Descriptor(must(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "create", "a timer")),
        Watch(epoll, get(), EPOLLIN | EPOLLET) {}

  void ring_by(Time deadline) {
    if (deadline >= set_for_) return;
    set_for_ = deadline;
    const Duration uptime = deadline.time_since_epoch();
    const itimerspec setting{.it_value = {uptime / 1s, (uptime % 1s).count()}};
    CHECK(timerfd_settime(get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

 private:
  void notify(uint32_t /*events*/) override { set_for_ = kNever; }

  Time set_for_ = kNever;
};

class EpollDriver final : public Driver {
 public:
  explicit EpollDriver(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Sockets are served once a turn, so a busy one cannot starve the others.
  void turn(Time deadline) override {
    serve_sockets();
    const bool busy = !agenda_.empty() || scheduler_.has_ready() || deadline <= scheduler_.now();
    if (!busy) alarm_.ring_by(deadline);
    std::array<epoll_event, 256> events;
    const int count = epoll_wait(epoll_.get(), events.data(), events.size(), busy ? 0 : -1);
    CHECK(count >= 0 || errno == EINTR);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      static_cast<Watch*>(event.data.ptr)->notify(event.events);
    }
    if (!busy) serve_sockets();
  }

  std::shared_ptr<Socket> adopt(Descriptor fd) override {
    return std::make_shared<EpollSocket>(std::move(fd), agenda_, epoll_.get(), arena_);
  }

  Task<> wait_for_hint(int fd, int events) override {
    Readiness readiness(epoll_.get(), fd, events);
    co_await readiness.arrived.wait();
  }

  Task<ssize_t> try_transfer(FileCall /*call*/) override { co_return -EAGAIN; }

 private:
  // The agenda ends the loans from the arena before any socket receives again.
  void serve_sockets() {
    arena_.clear();
    agenda_.serve();
  }

  const Scheduler& scheduler_;
  Descriptor epoll_{must(epoll_create1(EPOLL_CLOEXEC), "set up", "epoll")};
  Alarm alarm_{epoll_.get()};
  Arena arena_;
  Socket::Agenda agenda_;
};

}  // namespace

std::unique_ptr<Driver> make_epoll_driver(const Scheduler& scheduler) {
  return std::make_unique<EpollDriver>(scheduler);
}

}  // namespace millpond::os
