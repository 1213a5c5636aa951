// TLS 1.3 over a Stream, with a pre-shared key that both ends prove, and ECDHE so that a key which
// leaks later does not open recorded traffic. A Context may be shared by all threads.
#pragma once

#include <memory>
#include <string>

#include "runtime/io/env.h"
#include "runtime/tls/key.h"
#include "runtime/tls/session.h"

namespace millpond::tls {

class Context {
 public:
  // AES-GCM is good for about 360 GiB (RFC 8446, 5.5), and OpenSSL never changes keys unasked.
  static constexpr uint64_t kBytesPerKey = 64 * kGiB;

  // `identity` is the name that a client gives for the key: QEMU's "username".
  Context(Key key, std::string identity, uint64_t bytes_per_key = kBytesPerKey);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // These return the encrypted stream. They throw kDenied if the peer does not prove the key, and
  // kUnavailable if the stream ends. The caller sets the time limit.
  Task<std::unique_ptr<Session>> connect(std::unique_ptr<Stream> stream) const;
  Task<std::unique_ptr<Session>> accept(std::unique_ptr<Stream> stream) const;

 private:
  struct Callbacks;

  Key key_;
  std::string identity_;
  uint64_t bytes_per_key_;
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace millpond::tls
