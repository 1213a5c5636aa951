#include "runtime/tls/context.h"

#include <array>

namespace millpond::tls {

struct Context::Callbacks {
  static const Context& context_of(SSL* ssl) {
    return *static_cast<const Context*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  }

  // OpenSSL takes an external key in the form of a session to resume.
  static SSL_SESSION* make_session(SSL* ssl) {
    constexpr std::array<uint8_t, 2> kAes128GcmSha256{0x13, 0x01};
    const Key& key = context_of(ssl).key_;
    SSL_SESSION* session = SSL_SESSION_new();
    CHECK(session != nullptr);
    CHECK(SSL_SESSION_set1_master_key(session, key.bytes.data(), key.bytes.size()) == 1);
    CHECK(SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1);
    CHECK(SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
    return session;
  }

  static int offer(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size,
                   SSL_SESSION** session) {
    const std::string& ours = context_of(ssl).identity_;
    *identity = reinterpret_cast<const uint8_t*>(ours.data());
    *size = ours.size();
    *session = make_session(ssl);
    return 1;
  }

  static int find(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** session) {
    const std::string_view theirs(reinterpret_cast<const char*>(identity), size);
    *session = theirs == context_of(ssl).identity_ ? make_session(ssl) : nullptr;
    return 1;
  }
};

// There is no other way in: a server has no certificate, and a client trusts none.
Context::Context(Key key, std::string identity, uint64_t bytes_per_key)
    : key_(key),
      identity_(std::move(identity)),
      bytes_per_key_(bytes_per_key),
      context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  CHECK(context != nullptr);
  CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // As strong as the cipher. P-384, which some systems put first, takes twenty times as long.
  CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1);
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_psk_use_session_callback(context, Callbacks::offer);
  SSL_CTX_set_psk_find_session_callback(context, Callbacks::find);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  reveal_secrets(context);
}

Task<std::unique_ptr<Session>> Context::connect(std::unique_ptr<Stream> stream) const {
  Ssl ssl(SSL_new(context_.get()));
  SSL_set_verify(ssl.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl.get());
  return Session::establish(std::move(ssl), std::move(stream), bytes_per_key_);
}

Task<std::unique_ptr<Session>> Context::accept(std::unique_ptr<Stream> stream) const {
  Ssl ssl(SSL_new(context_.get()));
  SSL_set_accept_state(ssl.get());
  return Session::establish(std::move(ssl), std::move(stream), bytes_per_key_);
}

}  // namespace millpond::tls
