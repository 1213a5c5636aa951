#include "runtime/tls/context.h"

#include <algorithm>
#include <array>

#include "runtime/tls/certificate.h"

namespace millpond::tls {

struct Context::Callbacks {
  static const Context& context_of(SSL* ssl) {
    return *static_cast<const Context*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  }

  // OpenSSL takes an external key in the form of a session to resume.
  static SSL_SESSION* make_session(SSL* ssl, const Key& key) {
    constexpr std::array<uint8_t, 2> kAes128GcmSha256{0x13, 0x01};
    SSL_SESSION* session = SSL_SESSION_new();
    CHECK(session != nullptr);
    CHECK(SSL_SESSION_set1_master_key(session, key.bytes.data(), key.bytes.size()) == 1);
    CHECK(SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256.data())) == 1);
    CHECK(SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
    return session;
  }

  static int offer(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size,
                   SSL_SESSION** session) {
    const std::string& ours = context_of(ssl).proofs_.name;
    *identity = reinterpret_cast<const uint8_t*>(ours.data());
    *size = ours.size();
    *session = make_session(ssl, context_of(ssl).proofs_.key);
    return 1;
  }

  static int find(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** session) {
    const std::string theirs(reinterpret_cast<const char*>(identity), size);
    const Proofs& proofs = context_of(ssl).proofs_;
    std::optional<Key> key;
    if (theirs == proofs.name) key = proofs.key;
    if (!key && proofs.find_key) key = proofs.find_key(theirs);
    // A client may offer many. Only the one that is on record may be taken.
    std::string& taken = *static_cast<std::string*>(SSL_get_app_data(ssl));
    if (key && taken.empty()) taken = theirs;
    *session = key && taken == theirs ? make_session(ssl, *key) : nullptr;
    return 1;
  }

  static int show(SSL* ssl, X509** certificate, EVP_PKEY** key) {
    const Certificates& ours = context_of(ssl).certificates();
    *certificate = parse_certificate(ours.own).release();
    *key = pair_of(ours.secret).release();
    return 1;
  }

  static int verify(X509_STORE_CTX* store, void* context) {
    const auto has_issued =
        std::bind_front(is_issued_by, std::ref(*X509_STORE_CTX_get0_cert(store)));
    const bool is_good = std::ranges::any_of(
        static_cast<const Context*>(context)->certificates().authorities, has_issued);
    ERR_clear_error();
    if (!is_good) X509_STORE_CTX_set_error(store, X509_V_ERR_CERT_SIGNATURE_FAILURE);
    return is_good ? 1 : 0;
  }
};

// Without `certificates` there is no other way in: a server has none, and a client trusts none.
Context::Context(Proofs proofs, uint64_t bytes_per_key)
    : proofs_(std::move(proofs)),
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
  if (!proofs_.certificates) return;
  SSL_CTX_set_cert_verify_callback(context, Callbacks::verify, this);
  SSL_CTX_set_client_cert_cb(context, Callbacks::show);
  if (!proofs_.serves_certificate) return;
  CHECK(SSL_CTX_use_certificate(context, parse_certificate(certificates().own).get()) == 1);
  CHECK(SSL_CTX_use_PrivateKey(context, pair_of(certificates().secret).get()) == 1);
}

const Certificates& Context::certificates() const {
  std::call_once(certified_, [this] { certificates_ = proofs_.certificates(); });
  return certificates_;
}

Task<std::unique_ptr<Session>> Context::establish(Ssl ssl, std::unique_ptr<Stream> stream,
                                                  Proof* proof) const {
  std::string key_name = SSL_is_server(ssl.get()) == 1 ? "" : proofs_.name;
  SSL_set_app_data(ssl.get(), &key_name);
  SSL_up_ref(ssl.get());
  std::unique_ptr<Session> session =
      co_await Session::establish(Ssl(ssl.get()), std::move(stream), bytes_per_key_);
  if (proof == nullptr) co_return session;
  proof->is_certified = SSL_session_reused(ssl.get()) != 1;
  proof->name = key_name;
  if (!proof->is_certified) co_return session;
  X509& certificate = *SSL_get0_peer_certificate(ssl.get());
  proof->name = name_in(certificate);
  const std::vector<Key>& authorities = certificates().authorities;
  while (!is_issued_by(certificate, authorities.at(proof->authority))) ++proof->authority;
  co_return session;
}

Task<std::unique_ptr<Session>> Context::connect(std::unique_ptr<Stream> stream,
                                                Proof* proof) const {
  Ssl ssl(SSL_new(context_.get()));
  SSL_set_verify(ssl.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl.get());
  return establish(std::move(ssl), std::move(stream), proof);
}

Task<std::unique_ptr<Session>> Context::accept(std::unique_ptr<Stream> stream, Proof* proof) const {
  Ssl ssl(SSL_new(context_.get()));
  if (proofs_.serves_certificate) {
    SSL_set_verify(ssl.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    // A server that verifies takes no pre-shared key without one of these.
    const uint8_t any = 1;
    SSL_set_session_id_context(ssl.get(), &any, 1);
  }
  SSL_set_accept_state(ssl.get());
  return establish(std::move(ssl), std::move(stream), proof);
}

}  // namespace millpond::tls
