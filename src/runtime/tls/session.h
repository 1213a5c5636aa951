// A TLS session over another stream, which it owns. It belongs to that stream's thread.
//
// It takes from that stream only the bytes that OpenSSL asks for, so it never reads past the end of
// a record, and can hand the stream back.
#pragma once

#include <openssl/ssl.h>

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"
#include "runtime/os/inbox.h"
#include "runtime/os/outbox.h"
#include "runtime/tls/openssl.h"

namespace millpond::tls {

class Session final : public Stream {
 public:
  using Ssl = Owned<SSL, SSL_free>;

  // Runs the handshake that `ssl` is set up for. The sending key changes after `bytes_per_key`.
  static Task<std::unique_ptr<Session>> establish(Ssl ssl, std::unique_ptr<Stream> wire,
                                                  uint64_t bytes_per_key);

  Task<Bytes> read_some(size_t least, size_t most) override;
  bool has(size_t size) override { return has(size, size); }
  Waiter arrival() override { return wire_->arrival(); }
  Bytes take(size_t size) override { return opened_.take(size, size); }
  ByteSpan take_in_place(size_t size) override { return opened_.take_in_place(size); }
  void write(Bytes bytes) override;
  size_t backlog() const override;
  Task<> drain(size_t limit) override;
  void pace(uint64_t bytes_per_second) override { wire_->pace(bytes_per_second); }
  Task<> finish() override;
  Task<> hung_up() override { return wire_->hung_up(); }
  void close() override;
  bool lost_peer() const override { return wire_->lost_peer(); }
  bool is_local() const override { return wire_->is_local(); }
  Peer peer() const override { return wire_->peer(); }

  const Stream& wire() const { return *wire_; }
  // Leaves TLS. Both ends must do so at the same point, having read all that the other wrote.
  static std::unique_ptr<Stream> unwrap(std::unique_ptr<Session> session);

 private:
  struct Wiring;

  Session(Scheduler& scheduler, Ssl ssl, std::unique_ptr<Stream> wire, uint64_t bytes_per_key);
  Task<> shake_hands();
  bool has(size_t least, size_t most);
  Task<> keep_sealing();
  void seal_some();
  void seal(ByteSpan bytes);

  std::unique_ptr<Stream> wire_;
  Ssl ssl_;
  const uint64_t bytes_per_key_;
  uint64_t bytes_under_key_ = 0;
  Bytes sealed_;        // from the wire, for OpenSSL to take
  size_t lacking_ = 0;  // what it last asked for in vain
  os::Inbox opened_;
  os::Outbox unsealed_;
  bool closed_ = false;
  Condition changed_;  // unsealed_ or closed_
  TaskGroup sealer_;
};

}  // namespace millpond::tls
