#include "runtime/tls/session.h"

#include <array>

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

}  // namespace

// OpenSSL's view of the wire.
struct Session::Wiring {
  static Session& session_of(BIO* bio) { return *static_cast<Session*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* to, size_t size, size_t* count) {
    Session& session = session_of(bio);
    BIO_clear_retry_flags(bio);
    if (session.sealed_.empty()) {
      session.lacking_ = size;
      BIO_set_retry_read(bio);
      return 0;
    }
    *count = session.sealed_.text().copy(to, size);
    session.sealed_ = *count < session.sealed_.size() ? session.sealed_.slice(*count) : Bytes();
    return 1;
  }

  static int write(BIO* bio, const char* from, size_t size, size_t* count) {
    Session& session = session_of(bio);
    session.wire_->write(Bytes::copy(std::string_view(from, size)));
    session.bytes_under_key_ += size;
    *count = size;
    return 1;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* method() {
    static const BIO_METHOD* const shared = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    return shared;
  }
};

Session::Session(Scheduler& scheduler, Ssl ssl, std::unique_ptr<Stream> wire,
                 uint64_t bytes_per_key)
    : wire_(std::move(wire)),
      ssl_(std::move(ssl)),
      bytes_per_key_(bytes_per_key),
      sealer_(scheduler) {
  BIO* bio = BIO_new(Wiring::method());
  CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  sealer_.spawn(keep_sealing());
}

Task<std::unique_ptr<Session>> Session::establish(Ssl ssl, std::unique_ptr<Stream> wire,
                                                  uint64_t bytes_per_key) {
  Scheduler* scheduler = co_await ThisScheduler();
  std::unique_ptr<Session> session(
      new Session(*scheduler, std::move(ssl), std::move(wire), bytes_per_key));
  co_await session->shake_hands();
  co_return session;
}

Task<> Session::shake_hands() {
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl_.get());
    // OpenSSL counts a session that rests on a pre-shared key as reused.
    if (result == 1 && SSL_session_reused(ssl_.get()) == 1) co_return;
    if (SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) break;
    sealed_ = co_await wire_->read(lacking_);
  }
  const std::string reason = last_error();
  co_await wire_->drain(0);  // the alert, which tells the peer that it was refused
  throw Error(Code::kDenied, "the two ends do not have the same key (TLS: {})", reason);
}

Task<Bytes> Session::read_some(size_t least, size_t most) {
  while (!has(least, most)) co_await arrival();
  co_return opened_.take(least, most);
}

bool Session::has(size_t least, size_t most) {
  while (!closed_) {
    const size_t at_hand = opened_.size() + SSL_pending(ssl_.get());
    opened_.expect(std::clamp(at_hand, least, most));
    if (opened_.satisfied()) return true;

    const std::span<uint8_t> gap = opened_.open_gap();
    size_t count = 0;
    ERR_clear_error();
    const int result = SSL_read_ex(ssl_.get(), gap.data(), gap.size(), &count);
    opened_.close_gap(count);
    if (result == 1) continue;
    const int error = SSL_get_error(ssl_.get(), result);
    if (error != SSL_ERROR_WANT_READ) {
      // After an orderly end of the peer's sending, it can still be answered.
      if (error != SSL_ERROR_ZERO_RETURN) close();
      throw Error(Code::kUnavailable, "the TLS session has ended: {}", last_error());
    }
    if (!wire_->has(lacking_)) return false;
    sealed_ = wire_->take(lacking_);
  }
  throw Error(Code::kUnavailable, "the connection was closed");
}

void Session::write(Bytes bytes) {
  if (closed_) return;
  unsealed_.push(std::move(bytes));
  changed_.notify_all();
}

size_t Session::backlog() const { return closed_ ? 0 : unsealed_.size() + wire_->backlog(); }

Task<> Session::drain(size_t limit) {
  while (backlog() > limit) {
    if (unsealed_.size() > limit) {
      co_await changed_.wait();
    } else {
      co_await wire_->drain(limit - unsealed_.size());
    }
  }
}

Task<> Session::finish() {
  co_await drain(0);
  // OpenSSL forbids this after a fatal error, and each of those closes the session.
  if (!closed_) SSL_shutdown(ssl_.get());
  co_await drain(0);
}

void Session::close() {
  closed_ = true;
  wire_->close();
  changed_.notify_all();
}

std::unique_ptr<Stream> Session::unwrap(std::unique_ptr<Session> session) {
  while (!session->closed_ && session->unsealed_.size() > 0) session->seal_some();
  return std::move(session->wire_);
}

// Sealing keeps pace with the wire, so a large write never holds the loop for long.
Task<> Session::keep_sealing() {
  while (!closed_) {
    if (unsealed_.size() == 0) {
      co_await changed_.wait();
    } else {
      seal_some();
      changed_.notify_all();
      co_await wire_->drain(256 * kKiB);
    }
  }
}

// Small pieces share a record, and large ones are sealed from where they lie.
void Session::seal_some() {
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t filled = 0;
  const msghdr& offer = unsealed_.offer();
  for (const iovec& vector : std::span(offer.msg_iov, offer.msg_iovlen)) {
    const ByteSpan piece(static_cast<const uint8_t*>(vector.iov_base), vector.iov_len);
    if (filled + piece.size() > record.size()) seal({record.data(), std::exchange(filled, 0)});
    if (piece.size() > record.size()) {
      seal(piece);
    } else {
      std::ranges::copy(piece, record.begin() + filled);
      filled += piece.size();
    }
  }
  seal({record.data(), filled});
  unsealed_.pop(unsealed_.offered());
}

void Session::seal(ByteSpan bytes) {
  size_t count = 0;
  if (bytes.empty() || closed_) return;
  if (bytes_under_key_ >= bytes_per_key_ &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    bytes_under_key_ = 0;
  }
  if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &count) != 1) close();
}

}  // namespace millpond::tls
