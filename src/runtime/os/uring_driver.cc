// The driver for io_uring: each turn of the loop makes one system call, which carries its sends,
// receives, file operations and timeout.
#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include "runtime/io/task_group.h"
#include "runtime/os/driver.h"
#include "runtime/os/ring.h"

namespace millpond::os {

namespace {

bool is_unix(int fd) {
  int domain = 0;
  socklen_t size = sizeof domain;
  return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
}

// Fills as much of `gap` as arrives within a few milliseconds. The end of the stream, or an error,
// is left for the next receive to find.
size_t receive_for_a_while(int fd, std::span<uint8_t> gap) {
  constexpr Duration kPatience = 4ms;
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  size_t filled = 0;
  while (filled < gap.size() && std::chrono::steady_clock::now() < deadline) {
    const ssize_t count = recv(fd, &gap[filled], gap.size() - filled, MSG_DONTWAIT);
    if (count > 0) {
      filled += count;
      continue;
    }
    if (count == 0 || errno != EAGAIN) break;
    static const bool spins = getenv("T_SPIN");  // TRIAL
    if (spins) {
      sched_yield();
      continue;
    }  // TRIAL
    pollfd readable{.fd = fd, .events = POLLIN};
    poll(&readable, 1, 1);
  }
  return filled;
}

struct Help {
  const Strain& strain;
  Workers& workers;
  TaskGroup tasks;
};

// Small messages arrive through one standing (multishot) receive, into the ring's buffers. A large
// read withdraws it, so that the kernel fills the reader's own buffer; so does a full inbox.
// Under strain, large transfers are left to the kernel's workers, which make the copies.
//
// A unix socket holds about 200 KB, so its sender stops whenever the loop does something else. A
// helper receives the rest of a long message that has begun to arrive.
class UringSocket final : public Socket, public std::enable_shared_from_this<UringSocket> {
 public:
  UringSocket(Descriptor fd, Agenda& agenda, Ring& ring, Help& help)
      : Socket(std::move(fd), agenda), ring_(ring), help_(help) {}

 private:
  enum class Receive : uint8_t { kNone, kStanding, kWithdrawing, kOnce, kDirect, kHelped };

  static constexpr size_t kLeastBytesForHelper = 256 * kKiB;

  // After a large read, this many small ones must follow before a standing receive is worth the
  // risk that it swallows the next large one.
  static constexpr uint8_t kSmallReadsInARow = 16;

  template <void (UringSocket::*kHandler)(int, uint32_t)>
  struct Slot final : Ring::Operation {
    void complete(int result, uint32_t flags) override {
      const auto keep_alive = (flags & IORING_CQE_F_MORE) != 0 ? socket : std::move(socket);
      ((*keep_alive).*kHandler)(result, flags);
    }
    std::shared_ptr<UringSocket> socket;  // set while in flight
  };

  void serve() override {
    if (wants_to_send() && !sender_.socket) start_send();
    if (receive_ == Receive::kStanding && (!wants_to_receive() || inbox_.wants_bulk())) {
      receive_ = Receive::kWithdrawing;
      ring_.cancel(receiver_);
    } else if (is_parked() && (receive_ == Receive::kOnce || receive_ == Receive::kDirect)) {
      ring_.cancel(receiver_);
    }
    if (receive_ == Receive::kNone && wants_to_receive()) start_receive();
  }

  bool is_receiving() const override { return receive_ != Receive::kNone; }

  void start_send() {
    sender_.socket = shared_from_this();
    ring_.start(sender_, [this](io_uring_sqe* entry) {
      const msghdr& offer = outbox_.offer();
      if (offer.msg_iovlen == 1) {
        io_uring_prep_send(entry, fd(), offer.msg_iov->iov_base, outbox_.offered(), MSG_NOSIGNAL);
      } else {
        io_uring_prep_sendmsg(entry, fd(), &offer, MSG_NOSIGNAL);
      }
      if (help_.strain.wants_help_with(outbox_.offered())) entry->flags |= IOSQE_ASYNC;
    });
  }

  // The job keeps the socket, and so the gap.
  static Task<> receive_with_help(std::shared_ptr<UringSocket> socket, std::span<uint8_t> gap) {
    const auto filled = std::make_shared<size_t>();
    co_await socket->help_.workers.run(
        [socket, gap, filled] { *filled = receive_for_a_while(socket->fd(), gap); });
    socket->inbox_.close_gap(*filled);
    socket->receive_ = Receive::kNone;
    socket->is_flowing_ = *filled > 0;
    socket->on_received(*filled > 0 ? static_cast<ssize_t>(*filled) : -EAGAIN);
  }

  void start_receive() {
    static const bool alone = getenv("T_ALONE");  // TRIAL
    if (alone) is_flowing_ = false;               // TRIAL
    if (is_unix_ && is_flowing_ && inbox_.lacks() >= kLeastBytesForHelper) {
      receive_ = Receive::kHelped;
      small_reads_left_ = kSmallReadsInARow;
      return help_.tasks.spawn(receive_with_help(shared_from_this(), inbox_.open_gap()));
    }
    receiver_.socket = shared_from_this();
    ring_.start(receiver_, [this](io_uring_sqe* entry) {
      if (inbox_.wants_bulk()) {
        receive_ = Receive::kDirect;
        small_reads_left_ = kSmallReadsInARow;
        const std::span<uint8_t> gap = inbox_.open_gap();
        io_uring_prep_recv(entry, fd(), gap.data(), gap.size(), 0);
        // A unix socket's sender would wait for two wake-ups each time that it is full.
        if (help_.strain.wants_help_with(gap.size()) && !is_unix_) entry->flags |= IOSQE_ASYNC;
        return;
      }
      if (small_reads_left_ > 0) {
        receive_ = Receive::kOnce;
        --small_reads_left_;
        io_uring_prep_recv(entry, fd(), nullptr, 0, 0);
      } else {
        receive_ = Receive::kStanding;
        io_uring_prep_recv_multishot(entry, fd(), nullptr, 0, 0);
      }
      Ring::select_buffer(entry);
    });
  }

  void finish_send(int result, uint32_t /*flags*/) { on_sent(result); }

  void finish_receive(int result, uint32_t flags) {
    if (receive_ == Receive::kDirect) inbox_.close_gap(std::max(result, 0));
    if (const ByteSpan bytes = ring_.borrow(result, flags); !bytes.empty()) inbox_.lend(bytes);
    if ((flags & IORING_CQE_F_MORE) == 0) receive_ = Receive::kNone;
    // A cancellation can miss a receive that is running, so each delivery earns another.
    if (receive_ == Receive::kWithdrawing) receive_ = Receive::kStanding;
    is_flowing_ = result > 0;
    on_received(result);
  }

  Ring& ring_;
  Help& help_;
  const bool is_unix_ = is_unix(fd());
  bool is_flowing_ = false;  // the last receive brought something
  Slot<&UringSocket::finish_send> sender_;
  Slot<&UringSocket::finish_receive> receiver_;
  Receive receive_ = Receive::kNone;
  uint8_t small_reads_left_ = 0;
};

// An operation that a coroutine waits for. It keeps itself alive until the kernel is done with it.
struct Awaited final : Ring::Operation {
  static std::shared_ptr<Awaited> make() {
    auto awaited = std::make_shared<Awaited>();
    awaited->self = awaited;
    return awaited;
  }

  void complete(int outcome, uint32_t /*flags*/) override {
    const std::shared_ptr<Awaited> last_use = std::move(self);
    result = outcome;
    completed.notify_all();
  }

  std::shared_ptr<Awaited> self;
  FileCall call{};
  int result = 0;
  Condition completed;
};

void prepare_transfer(io_uring_sqe* entry, FileCall& call) {
  const int fd = call.fd->get();
  if (call.kind == FileCall::Kind::kRead) {
    io_uring_prep_read(entry, fd, call.buffer.mutable_data(), call.buffer.size(), call.offset);
  } else {
    io_uring_prep_write(entry, fd, call.buffer.data(), call.buffer.size(), call.offset);
  }
  entry->rw_flags = RWF_NOWAIT | (call.kind == FileCall::Kind::kDurableWrite ? RWF_DSYNC : 0);
}

class UringDriver final : public Driver {
 public:
  UringDriver(Scheduler& scheduler, const Strain& strain, Workers& helpers)
      : scheduler_(scheduler), help_{strain, helpers, TaskGroup(scheduler)} {}

  void turn(Time deadline) override {
    // The kernel holds back a submission's disk requests until it has made all of its sends.
    if (std::exchange(files_waiting_, false) && !agenda_.empty()) ring_.submit();
    agenda_.serve();
    // A task that a socket has just spawned must not wait for an event.
    if (scheduler_.has_ready()) deadline = scheduler_.now();
    ring_.take_back_buffers();
    ring_.enter(deadline == kNever ? std::nullopt : std::optional(deadline - scheduler_.now()));
  }

  std::shared_ptr<Socket> adopt(Descriptor fd) override {
    return std::make_shared<UringSocket>(std::move(fd), agenda_, ring_, help_);
  }

  Task<> wait_for_hint(int fd, int events) override {
    const auto poll = Awaited::make();
    ring_.start(*poll, [&](io_uring_sqe* entry) { io_uring_prep_poll_add(entry, fd, events); });
    const absl::Cleanup withdraw = [&] {
      if (poll->self) ring_.cancel(*poll);
    };
    co_await poll->completed.wait();
  }

  Task<ssize_t> try_transfer(FileCall call) override {
    const auto operation = Awaited::make();
    operation->call = std::move(call);
    files_waiting_ = true;
    ring_.start(*operation, [&](io_uring_sqe* entry) { prepare_transfer(entry, operation->call); });
    co_await operation->completed.wait();
    co_return operation->result;
  }

 private:
  const Scheduler& scheduler_;
  Socket::Agenda agenda_;
  Help help_;
  Ring ring_;
  bool files_waiting_ = false;
};

}  // namespace

std::unique_ptr<Driver> make_uring_driver(Scheduler& scheduler, const Strain& strain,
                                          Workers& helpers) {
  return std::make_unique<UringDriver>(scheduler, strain, helpers);
}

}  // namespace millpond::os
