#include "runtime/os/socket.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "runtime/os/endpoint.h"
#include "runtime/os/loop.h"
#include "runtime/os/silence.h"

namespace millpond::os {

namespace {

// Worth another try, and no news about the connection.
bool is_transient(ssize_t result) {
  return result == -EAGAIN || result == -EINTR || result == -ENOBUFS || result == -ENOMEM ||
         result == -ECANCELED;
}

}  // namespace

class Socket::Handle final : public Stream {
 public:
  Handle(Loop& loop, Descriptor fd, Route route)
      : loop_(loop), socket_(loop.driver().adopt(std::move(fd))), route_(route), watcher_(loop) {
    if (route != Route::kUnix) watcher_.spawn(close_once_silent());
  }
  ~Handle() override { close(); }

  Task<Bytes> read_some(size_t least, size_t most) override { return read(socket_, least, most); }

  bool has(size_t size) override { return has(*socket_, size); }
  Waiter arrival() override { return socket_->arrived_.wait(); }
  Bytes take(size_t size) override { return socket_->inbox_.take(size, size); }
  ByteSpan take_in_place(size_t size) override { return socket_->inbox_.take_in_place(size); }
  size_t buffered() const override { return socket_->inbox_.size(); }

  void write(Bytes bytes) override {
    if (socket_->output_ended_) return;
    socket_->outbox_.push(std::move(bytes));
    socket_->schedule();
  }

  void write_copy(ByteSpan bytes) override {
    if (socket_->output_ended_) return;
    socket_->outbox_.push_copy(bytes);
    socket_->schedule();
  }

  size_t backlog() const override { return socket_->output_ended_ ? 0 : socket_->outbox_.size(); }
  Task<> drain(size_t limit) override { return drain(socket_, limit); }
  Task<> hung_up() override { return await_hang_up(loop_.driver(), socket_); }

  bool is_all_delivered() const override {
    int unacknowledged = 0;
    ioctl(fd(), TIOCOUTQ, &unacknowledged);
    return !socket_->output_ended_ && backlog() == 0 && unacknowledged == 0;
  }

  void pace(uint64_t bytes_per_second) override {
    setsockopt(fd(), SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second, sizeof bytes_per_second);
  }

  void close() override {
    Socket& socket = *socket_;
    if (std::exchange(socket.closed_, true)) return;
    socket.input_ended_ = socket.output_ended_ = true;
    // This also completes whatever the kernel has in flight on the socket.
    ::shutdown(socket.fd(), SHUT_RDWR);
    socket.arrived_.notify_all();
    socket.drained_.notify_all();
  }

  void watch_closely() override {
    if (route_ != Route::kUnix) keep_asking_often(fd());
  }
  bool lost_peer() const override {
    const int error = socket_->error_;
    if (error != ECONNRESET && error != EPIPE) return error != 0;
    return route_ != Route::kUnix && was_silent_until_reset(fd());
  }
  bool is_local() const override { return route_ != Route::kRemoteTcp; }
  Peer peer() const override { return peer_of(fd()); }
  int fd() const { return socket_->fd(); }

  Task<> park() override {
    const std::shared_ptr<Socket> socket = socket_;
    socket->parked_ = true;
    socket->schedule();
    co_await drain(socket, 0);
    while (socket->is_receiving()) co_await socket->drained_.wait();
  }

  void unpark() override {
    socket_->parked_ = false;
    socket_->schedule();
  }

  Parcel pack() override {
    Socket& from = *socket_;
    const size_t size = from.inbox_.size();
    return [fd = std::move(from.fd_), route = route_, unread = from.inbox_.take(size, size),
            closed = std::exchange(from.closed_, true), ended = from.input_ended_,
            error = from.error_](Env& env) mutable -> std::unique_ptr<Stream> {
      auto handle = std::make_unique<Handle>(Loop::of(env), std::move(fd), route);
      Socket& to = *handle->socket_;
      if (!unread.empty()) to.inbox_.lend(unread);
      to.inbox_.keep();
      to.input_ended_ = ended;
      to.error_ = error;
      if (closed) handle->close();
      return handle;
    };
  }

 private:
  static bool has(Socket& socket, size_t size) {
    socket.schedule();
    const bool enough = socket.inbox_.size() >= size;
    socket.inbox_.expect(enough ? 0 : size);
    if (enough ? !socket.closed_ : !socket.input_ended_) return enough;
    if (socket.error_ == 0) throw Error(Code::kUnavailable, "the connection was closed");
    throw failure(socket.error_, "read from", "the connection", Code::kUnavailable);
  }

  // These hold the socket, so that the stream may be destroyed while they wait.
  static Task<Bytes> read(std::shared_ptr<Socket> socket, size_t least, size_t most) {
    const absl::Cleanup leave = [&] { socket->inbox_.expect(0); };
    while (!has(*socket, least)) co_await socket->arrived_.wait();
    co_return socket->inbox_.take(least, most);
  }

  static Task<> drain(std::shared_ptr<Socket> socket, size_t limit) {
    while (socket->outbox_.size() > limit && !socket->output_ended_) {
      co_await socket->drained_.wait();
    }
  }

  static Task<> await_hang_up(Driver& driver, std::shared_ptr<Socket> socket) {
    const Descriptor proxy = make_proxy(socket->fd(), POLLHUP);
    co_await driver.wait_ready(proxy.get(), POLLIN);
  }

  Task<> close_once_silent() {
    co_await until_silent(loop_, fd());
    const Endpoint far = Endpoint::far_end(fd());
    if (far.is_tcp()) spdlog::warn("closing a connection: {} has fallen silent", far.host());
    socket_->error_ = ETIMEDOUT;
    close();
  }

  Loop& loop_;
  std::shared_ptr<Socket> socket_;
  Route route_;
  TaskGroup watcher_;
};

std::unique_ptr<Stream> Socket::stream(Loop& loop, Descriptor fd, Route route) {
  return std::make_unique<Handle>(loop, std::move(fd), route);
}

int Socket::fd_of(const Stream& stream) {
  const auto* handle = dynamic_cast<const Handle*>(&stream);
  return handle == nullptr ? -1 : handle->fd();
}

void Socket::on_received(ssize_t result) {
  if (result <= 0 && !is_transient(result) && !std::exchange(input_ended_, true)) {
    error_ = static_cast<int>(-result);
  }
  if (input_ended_ || inbox_.satisfied()) arrived_.notify_all();
  if (parked_) drained_.notify_all();
  schedule();
}

void Socket::on_sent(ssize_t result) {
  if (result < 0 && !is_transient(result)) output_ended_ = true;
  outbox_.pop(output_ended_ ? outbox_.size() : std::max<ssize_t>(result, 0));
  drained_.notify_all();
  if (wants_to_send()) schedule();
}

void Socket::Agenda::serve() {
  // Serving one socket may reuse memory that was lent to another, or schedule it again.
  Link due;
  while (!empty()) {
    static_cast<Socket&>(sockets_.front()).inbox_.keep();
    due.push_back(sockets_.front());
  }
  while (!due.alone()) {
    auto& socket = static_cast<Socket&>(due.front());
    socket.unlink();
    if (!socket.closed_) socket.serve();
  }
}

}  // namespace millpond::os
