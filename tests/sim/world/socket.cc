#include "sim/world/socket.h"

#include "runtime/base/checksum.h"
#include "sim/world/world.h"

namespace millpond::sim {

namespace {

constexpr Duration kRetransmit = 200ms;
constexpr size_t kPacketBytes = 9000;

}  // namespace

void Socket::Queue::push(Bytes bytes) {
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
}

// Always copies, so that no reader comes to rely on how the writer's buffers were aligned.
Bytes Socket::Queue::pop(size_t size) {
  Bytes bytes = Bytes::allocate(size);
  for (size_t at = 0; at < size;) {
    Bytes& piece = pieces_.front();
    const size_t taken = std::min(piece.size(), size - at);
    std::memcpy(bytes.mutable_data() + at, piece.data(), taken);
    at += taken;
    piece = piece.slice(taken);
    if (piece.empty()) pieces_.pop_front();
  }
  size_ -= size;
  return bytes;
}

class Socket::Handle final : public Stream {
 public:
  explicit Handle(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  // NOLINTNEXTLINE(bugprone-exception-escape): a socket is always shared
  ~Handle() override {
    if (socket_) socket_->close();
  }

  Task<Bytes> read_some(size_t least, size_t most) override {
    CHECK(least <= most);
    while (!has(least)) co_await arrival();
    co_return take(std::min(most, socket_->received_.size()));
  }

  bool has(size_t size) override {
    Socket& socket = *socket_;
    CHECK(!socket.readable_.has_waiters());
    socket.wanted_ = size;
    if (!socket.closed_ && socket.received_.size() >= size) return true;
    if (socket.ended_) throw Error(Code::kUnavailable, "the connection has ended");
    if (const auto peer = socket.peer_.lock()) peer->flush_soon();
    return false;
  }

  Waiter arrival() override { return socket_->readable_.wait(); }

  Bytes take(size_t size) override {
    socket_->wanted_ = 0;
    Bytes bytes = socket_->received_.pop(size);
    if (socket_->process_.on_received) socket_->process_.on_received(bytes);
    if (const auto peer = socket_->peer_.lock()) {
      peer->unread_ -= size;
      peer->flush_soon();
    }
    return bytes;
  }

  ByteSpan take_in_place(size_t size) override { return in_place_ = take(size); }
  size_t buffered() const override { return socket_->received_.size(); }

  void write(Bytes bytes) override {
    if (socket_->ended_ || bytes.empty()) return;
    if (socket_->process_.on_sent) socket_->process_.on_sent(bytes);
    socket_->backlog_.push(std::move(bytes));
    socket_->flush_soon();
  }

  size_t backlog() const override { return socket_->backlog_.size(); }

  Task<> drain(size_t limit) override {
    while (backlog() > limit) co_await socket_->drained_.wait();
  }

  Task<> hung_up() override {
    while (!socket_->ended_) co_await socket_->drained_.wait();
  }

  void close() override { socket_->close(); }
  bool is_local() const override { return socket_->local_; }
  const Process& remote() const { return socket_->remote_; }
  Peer peer() const override { return socket_->caller; }
  bool lost_peer() const override { return socket_->broken_; }

  Task<> park() override { return drain(0); }
  void unpark() override {}
  Parcel pack() override {
    return [stream = std::exchange(socket_, nullptr)->stream()](Env& /*env*/) mutable {
      return std::move(stream);
    };
  }

 private:
  std::shared_ptr<Socket> socket_;
  Bytes in_place_;
};

Socket::Socket(Process& process, Process& remote, bool local)
    : process_(process),
      remote_(remote),
      world_(process.world()),
      wires_(world_.wires()),
      local_(local) {}

std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>> Socket::pair(Process& a, Process& b,
                                                                         bool local) {
  auto near = std::make_shared<Socket>(a, b, local);
  auto far = std::make_shared<Socket>(b, a, local);
  near->peer_ = far;
  far->peer_ = near;
  return {near, far};
}

std::unique_ptr<Stream> Socket::stream() { return std::make_unique<Handle>(shared_from_this()); }

const Process& Socket::other_end(const Stream& stream) {
  return dynamic_cast<const Handle&>(stream).remote();
}

void Socket::close() {
  if (std::exchange(closed_, true)) return;
  hear_end();
  if (process_.powered() || local_) {
    send({});
  } else {
    // Only the first packet can have left the machine.
    packets_.resize(std::min<size_t>(packets_.size(), world_.random().below(2)));
  }
}

void Socket::reset() {
  if (closed_) return;
  // A unix socket does not break by itself, so its ends must not take each other to have hung up.
  if (const auto peer = peer_.lock(); local_ && peer && !ended_ && !peer->closed_) {
    broken_ = peer->broken_ = true;
  }
  packets_.clear();
  close();
}

void Socket::hear_end() {
  ended_ = true;
  backlog_ = {};
  readable_.notify_all();
  drained_.notify_all();
}

bool Socket::is_shallow() const {
  return !local_ && (process_.uplink.is_shallow || remote_.downlink.is_shallow);
}

void Socket::flush_soon() {
  if (backlog_.size() == 0 || std::exchange(flush_due_, true)) return;
  world_.after(std::max(passed_at_ - world_.now(), 0ns),
               [self = shared_from_this()] { self->flush(); });
}

void Socket::flush() {
  flush_due_ = false;
  const std::shared_ptr<Socket> peer = peer_.lock();
  const size_t window = std::max(wires_.window, peer ? peer->wanted_ : 0);
  if (backlog_.size() == 0 || unread_ >= window) return;

  Bytes bytes = backlog_.pop(
      std::min({backlog_.size(), window - unread_, is_shallow() ? kPacketBytes : SIZE_MAX}));
  unread_ += bytes.size();
  wires_.bytes_sent_ += bytes.size();
  world_.add_to_trace(checksum(bytes));
  if (bytes.size() > 1 && world_.random().chance(wires_.split_rate)) {
    const size_t split = world_.random().between(1, bytes.size() - 1);
    send(bytes.slice(0, split));
    bytes = bytes.slice(split);
  }
  send(std::move(bytes));
  if (is_shallow()) flush_soon();
  drained_.notify_all();
}

void Socket::send(Bytes bytes) {
  Duration arrival = world_.now();
  if (!local_) {
    arrival = remote_.downlink.carry(process_.uplink.carry(arrival, bytes.size()), bytes.size());
    if (is_shallow()) passed_at_ = arrival;
    arrival += wires_.delay(process_, remote_);
  }
  packets_.push_back({arrival, std::move(bytes)});
  deliver_after(arrival - world_.now());
}

void Socket::deliver_after(Duration delay) {
  if (std::exchange(delivery_due_, true)) return;
  world_.after(delay, [self = shared_from_this()] { self->deliver(); });
}

void Socket::deliver() {
  delivery_due_ = false;
  const std::shared_ptr<Socket> peer = peer_.lock();
  const bool peer_closed = !peer || peer->closed_;
  if (closed_ && peer_closed) return;

  for (; !packets_.empty(); packets_.pop_front()) {
    Packet& packet = packets_.front();
    if (packet.arrival > world_.now()) return deliver_after(packet.arrival - world_.now());
    if (!local_ && !wires_.reaches(process_, remote_)) return deliver_after(kRetransmit);
    if (packet.bytes.size() > 1500 && wires_.narrow_.contains({&process_, &remote_})) {
      return deliver_after(kRetransmit);
    }
    if (peer_closed) {
      // The other kernel answers with a reset, which is how a loss of power is found out.
      if (!local_ && !wires_.reaches(remote_, process_)) return deliver_after(kRetransmit);
      packets_.clear();
      return hear_end();
    }
    if (packet.bytes.empty()) {
      peer->hear_end();
    } else if (!peer->ended_) {
      peer->received_.push(std::move(packet.bytes));
      if (peer->received_.size() >= peer->wanted_) peer->readable_.notify_all();
    }
  }
}

}  // namespace millpond::sim
