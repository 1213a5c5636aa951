// The driver for io_uring: each turn of the loop makes one system call, which carries its sends,
// receives, file operations and timeout.
#include <absl/cleanup/cleanup.h>

#include "runtime/os/driver.h"
#include "runtime/os/ring.h"

namespace millpond::os {

namespace {

bool is_unix(int fd) {
  int domain = 0;
  socklen_t size = sizeof domain;
  return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX;
}

// Small messages arrive through one standing (multishot) receive, into the ring's buffers. A large
// read withdraws it, so that the kernel fills the reader's own buffer; so does a full inbox.
// Under strain, large transfers are left to the kernel's workers, which make the copies.
class UringSocket final : public Socket, public std::enable_shared_from_this<UringSocket> {
 public:
  UringSocket(Descriptor fd, Agenda& agenda, Ring& ring, const Strain& strain)
      : Socket(std::move(fd), agenda), ring_(ring), strain_(strain) {}

 private:
  enum class Receive : uint8_t { kNone, kStanding, kWithdrawing, kOnce, kDirect };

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

  // Less is copied in about the time that it takes to wake a worker, and most of a boot's replies
  // are just under this.
  bool suits_a_worker(size_t bytes) const {
    return bytes >= 160 * kKiB && strain_.wants_help_with(bytes);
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
      if (suits_a_worker(outbox_.offered())) entry->flags |= IOSQE_ASYNC;
    });
  }

  void start_receive() {
    receiver_.socket = shared_from_this();
    ring_.start(receiver_, [this](io_uring_sqe* entry) {
      if (inbox_.wants_bulk()) {
        receive_ = Receive::kDirect;
        small_reads_left_ = kSmallReadsInARow;
        const std::span<uint8_t> gap = inbox_.open_gap();
        io_uring_prep_recv(entry, fd(), gap.data(), gap.size(), 0);
        // A unix socket holds about 200 KB, and its sender would wait for two wake-ups each time.
        if (suits_a_worker(gap.size()) && !is_unix_) entry->flags |= IOSQE_ASYNC;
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
    on_received(result);
  }

  Ring& ring_;
  const Strain& strain_;
  const bool is_unix_ = is_unix(fd());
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
  UringDriver(const Scheduler& scheduler, const Strain& strain)
      : scheduler_(scheduler), strain_(strain) {}

  void turn(Time deadline) override {
    // The kernel holds back a submission's disk requests until it has made all of its sends.
    if (std::exchange(files_waiting_, false) && !agenda_.empty()) ring_.submit();
    agenda_.serve();
    ring_.take_back_buffers();
    ring_.enter(deadline == kNever ? std::nullopt : std::optional(deadline - scheduler_.now()));
  }

  std::shared_ptr<Socket> adopt(Descriptor fd) override {
    return std::make_shared<UringSocket>(std::move(fd), agenda_, ring_, strain_);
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
  const Strain& strain_;
  Socket::Agenda agenda_;
  Ring ring_;
  bool files_waiting_ = false;
};

}  // namespace

std::unique_ptr<Driver> make_uring_driver(const Scheduler& scheduler, const Strain& strain) {
  return std::make_unique<UringDriver>(scheduler, strain);
}

}  // namespace millpond::os
