// TLS 1.3 over a Stream, with a pre-shared key that both ends prove, and ECDHE so that a key which
// leaks later does not open recorded traffic. A Context may be shared by all threads.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/io/env.h"
#include "runtime/tls/key.h"
#include "runtime/tls/session.h"

namespace millpond::tls {

// For the two ends of a connection that share no key.
struct Certificates {
  std::string own;
  Key secret;
  std::vector<Key> authorities{};
};

// How one end proves itself, and what it takes as proof.
struct Proofs {
  Key key;           // that it offers as a client
  std::string name;  // of that key
  std::function<std::optional<Key>(const std::string& name)> find_key{};  // if not only that one
  std::function<Certificates()> certificates{};  // called once, when they are first needed
  bool serves_certificate = false;               // to a client whose key it lacks
};

// What the other end has proved.
struct Proof {
  std::string name;  // of the key, or in its certificate
  bool is_certified = false;
  size_t authority = 0;  // which of Certificates::authorities has certified it
};

class Context {
 public:
  // AES-GCM is good for about 360 GiB (RFC 8446, 5.5), and OpenSSL never changes keys unasked.
  static constexpr uint64_t kBytesPerKey = 64 * kGiB;

  // `identity` is the name that a client gives for the key: QEMU's "username".
  Context(Key key, std::string identity, uint64_t bytes_per_key = kBytesPerKey)
      : Context(Proofs{key, std::move(identity)}, bytes_per_key) {}
  explicit Context(Proofs proofs, uint64_t bytes_per_key = kBytesPerKey);
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  // These return the encrypted stream. They throw kDenied if the peer does not prove the key, and
  // kUnavailable if the stream ends. The caller sets the time limit.
  Task<std::unique_ptr<Session>> connect(std::unique_ptr<Stream> stream,
                                         Proof* proof = nullptr) const;
  Task<std::unique_ptr<Session>> accept(std::unique_ptr<Stream> stream,
                                        Proof* proof = nullptr) const;

 private:
  struct Callbacks;

  Task<std::unique_ptr<Session>> establish(Ssl ssl, std::unique_ptr<Stream> stream,
                                           Proof* proof) const;
  const Certificates& certificates() const;

  Proofs proofs_;
  mutable std::once_flag certified_;
  mutable Certificates certificates_;
  uint64_t bytes_per_key_;
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace millpond::tls
