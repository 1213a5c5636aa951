// OpenSSL's part of a session: the handshake, up to the secrets of the two directions.
#pragma once

#include <openssl/ssl.h>

#include "runtime/io/env.h"
#include "runtime/tls/openssl.h"
#include "runtime/tls/records.h"

namespace millpond::tls {

using Ssl = Owned<SSL, SSL_free>;

struct Secrets {
  ~Secrets() { OPENSSL_cleanse(this, sizeof *this); }

  Secret sending{};
  Secret receiving{};
};

// Has the sessions of `context` tell negotiate() their secrets.
void reveal_secrets(SSL_CTX* context);

// Runs the handshake that `ssl` is set up for, and reads nothing beyond it. Throws kDenied.
Task<> negotiate(Ssl ssl, Stream& wire, Secrets& secrets);

}  // namespace millpond::tls
