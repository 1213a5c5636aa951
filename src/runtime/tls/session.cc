#include "runtime/tls/session.h"

#include "runtime/base/probe.h"
#include "runtime/os/loop.h"

namespace millpond::tls {

namespace {

// Awaiting it gives the scheduler that runs the awaiting task.
struct ThisScheduler : std::suspend_always {
  template <class P>
  bool await_suspend(std::coroutine_handle<P> handle) {
    scheduler = handle.promise().scheduler;
    return false;
  }
  Scheduler* await_resume() const { return scheduler; }

  Scheduler* scheduler = nullptr;
};

// From this size on, a read takes records from the wire by the armful.
constexpr size_t kBulkBytes = 64 * kKiB;
constexpr size_t kMostAtOnce = kMiB;

}  // namespace

Session::Session(Scheduler& scheduler, std::unique_ptr<Stream> wire, std::shared_ptr<Opener> opener,
                 std::shared_ptr<Outgoing> outgoing)
    : loop_(dynamic_cast<os::Loop*>(&scheduler)),
      wire_(std::move(wire)),
      opener_(std::move(opener)),
      outgoing_(std::move(outgoing)),
      tasks_(scheduler) {
  tasks_.spawn(keep_sealing());
}

Task<std::unique_ptr<Session>> Session::establish(Ssl ssl, std::unique_ptr<Stream> wire,
                                                  uint64_t bytes_per_key) {
  Scheduler* scheduler = co_await ThisScheduler();
  Secrets secrets;
  co_await negotiate(std::move(ssl), *wire, secrets);
  std::shared_ptr<Outgoing> outgoing(new Outgoing{.sealer = {secrets.sending, bytes_per_key}});
  co_return std::unique_ptr<Session>(new Session(*scheduler, std::move(wire),
                                                 std::make_shared<Opener>(secrets.receiving),
                                                 std::move(outgoing)));
}

Task<> Session::park() {
  while (helped_to_open_) co_await opened_.wait();
  co_await drain(0);
  co_await wire_->park();
}

Stream::Parcel Session::pack() {
  return [wire = wire_->pack(), opener = opener_, outgoing = outgoing_, closed = closed_,
          key_requested = key_requested_](Env& env) mutable -> std::unique_ptr<Stream> {
    std::unique_ptr<Session> session(
        new Session(env, wire(env), std::move(opener), std::move(outgoing)));
    session->closed_ = closed;
    session->key_requested_ = key_requested;
    return session;
  };
}

bool Session::wants_help_with(size_t bytes) const {
  return loop_ != nullptr && loop_->strain().wants_help_with(bytes);
}

Task<Bytes> Session::read_some(size_t least, size_t most) {
  while (!has(least)) co_await arrival();
  co_return take(std::min(most, opener_->size()));
}

bool Session::has(size_t size) {
  while (!closed_) {
    if (helped_to_open_) return false;
    key_requested_ |= opener_->take_key_request();
    if (opener_->size() >= size) return true;
    if (opener_->state() != Opener::State::kOpen) {
      // After an orderly end of the peer's sending, it can still be answered.
      if (opener_->state() == Opener::State::kBroken) close();
      throw Error(Code::kUnavailable, "the TLS session has ended: {}",
                  closed_ ? "a record is not authentic, or is an alert" : "closed by the peer");
    }
    if (!open_more(size)) return false;
  }
  throw Error(Code::kUnavailable, "the connection was closed");
}

bool Session::open_more(size_t wanted) {
  opener_->tidy();
  // Records are longer than what they hold, so this much is sure to come.
  const size_t due = wanted - std::min(wanted, opener_->size() + opener_->unopened());
  const size_t count = due >= kBulkBytes ? std::min(due, kMostAtOnce) : opener_->lacking();
  if (!wire_->has(count)) return false;
  if (wants_help_with(count)) {
    probe("tls.opened_with_help");
    helped_to_open_ = true;
    tasks_.spawn(open_with_help(wire_->take(count), wanted));
  } else {
    opener_->open(wire_->take_in_place(count), wanted);
  }
  return true;
}

Task<> Session::open_with_help(Bytes sealed, size_t wanted) {
  co_await loop_->helpers().run(
      [opener = opener_, sealed = std::move(sealed), wanted] { opener->open(sealed, wanted); });
  helped_to_open_ = false;
  opened_.notify_all();
}

void Session::write(Bytes bytes) {
  if (closed_) return;
  outgoing_->unsealed.push(std::move(bytes));
  changed_.notify_all();
}

void Session::write_copy(ByteSpan bytes) {
  if (closed_) return;
  outgoing_->unsealed.push_copy(bytes);
  changed_.notify_all();
}

size_t Session::backlog() const {
  return closed_ ? 0 : outgoing_->unsealed.size() + wire_->backlog();
}

Task<> Session::drain(size_t limit) {
  while (backlog() > limit) {
    if (outgoing_->unsealed.size() > limit) {
      co_await changed_.wait();
    } else {
      co_await wire_->drain(limit - outgoing_->unsealed.size());
    }
  }
}

Task<> Session::finish() {
  co_await drain(0);
  if (!closed_) wire_->write(outgoing_->sealer.farewell());
  co_await drain(0);
}

// What has yet to be sealed does as well, and a helper may have the sealer for it.
bool Session::ping() {
  if (outgoing_->unsealed.size() == 0) wire_->write(outgoing_->sealer.empty_record());
  return true;
}

void Session::close() {
  closed_ = true;
  wire_->close();
  opened_.notify_all();
  changed_.notify_all();
}

std::unique_ptr<Stream> Session::unwrap(std::unique_ptr<Session> session) {
  Outgoing& outgoing = *session->outgoing_;
  CHECK(session->outgoing_.use_count() == 1);
  while (!session->closed_ && outgoing.unsealed.size() > 0) {
    outgoing.seal(outgoing.unsealed.offer());
    session->send_sealed();
  }
  return std::move(session->wire_);
}

// Sealing keeps pace with the wire, so a large write never holds the loop for long.
Task<> Session::keep_sealing() {
  constexpr size_t kAheadBytes = 256 * kKiB;
  os::Outbox& unsealed = outgoing_->unsealed;
  while (!closed_) {
    if (unsealed.size() == 0) {
      co_await changed_.wait();
      continue;
    }
    if (std::exchange(key_requested_, false)) outgoing_->sealer.change_key_soon();
    const msghdr& offer = unsealed.offer();
    if (wants_help_with(unsealed.offered())) {
      co_await loop_->helpers().run([outgoing = outgoing_, offer] { outgoing->seal(offer); });
    } else {
      outgoing_->seal(offer);
    }
    send_sealed();
    changed_.notify_all();
    if (wire_->backlog() > kAheadBytes) co_await wire_->drain(kAheadBytes);
  }
}

void Session::Outgoing::seal(const msghdr& offer) {
  sealed = sealer.seal({offer.msg_iov, offer.msg_iovlen}, unsealed.offered());
}

void Session::send_sealed() {
  wire_->write(std::move(outgoing_->sealed));
  outgoing_->unsealed.pop(outgoing_->unsealed.offered());
}

}  // namespace millpond::tls
