#include "runtime/tls/negotiation.h"

namespace millpond::tls {
namespace {

// OpenSSL's view of the wire.
struct Wiring {
  Stream& wire;
  Secrets& secrets;
  Bytes unread;
  size_t lacking = 0;  // what it last asked for in vain
  int secrets_known = 0;
};

Wiring& wiring_of(BIO* bio) { return *static_cast<Wiring*>(BIO_get_data(bio)); }

int read_wire(BIO* bio, char* to, size_t size, size_t* count) {
  Wiring& wiring = wiring_of(bio);
  BIO_clear_retry_flags(bio);
  if (wiring.unread.empty()) {
    wiring.lacking = size;
    BIO_set_retry_read(bio);
    return 0;
  }
  *count = wiring.unread.text().copy(to, size);
  wiring.unread = wiring.unread.slice(*count);
  return 1;
}

int write_wire(BIO* bio, const char* from, size_t size, size_t* count) {
  wiring_of(bio).wire.write(Bytes::copy(std::string_view(from, size)));
  *count = size;
  return 1;
}

long control_wire(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

const BIO_METHOD* wire_method() {
  static const BIO_METHOD* const shared = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
    BIO_meth_set_read_ex(made, read_wire);
    BIO_meth_set_write_ex(made, write_wire);
    BIO_meth_set_ctrl(made, control_wire);
    return made;
  }();
  return shared;
}

// A line is a label, the client's random number and a secret, in hexadecimal.
void note_secret(const SSL* ssl, const char* text) {
  const std::string_view line(text);
  const bool of_server = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!of_server && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  Wiring& wiring = wiring_of(SSL_get_rbio(ssl));
  const bool ours = of_server == (SSL_is_server(ssl) == 1);
  Secret& secret = ours ? wiring.secrets.sending : wiring.secrets.receiving;
  size_t size = 0;
  const char* hex = text + line.rfind(' ') + 1;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, hex, '\0') == 1 &&
      size == secret.size()) {
    ++wiring.secrets_known;
  }
}

}  // namespace

void reveal_secrets(SSL_CTX* context) { SSL_CTX_set_keylog_callback(context, note_secret); }

Task<> negotiate(Ssl ssl, Stream& wire, Secrets& secrets) {
  Wiring wiring{.wire = wire, .secrets = secrets};
  BIO* bio = BIO_new(wire_method());
  CHECK(ssl != nullptr && bio != nullptr);
  BIO_set_data(bio, &wiring);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl.get(), bio, bio);
  while (true) {
    ERR_clear_error();
    const int result = SSL_do_handshake(ssl.get());
    // OpenSSL counts a session that rests on a pre-shared key as reused.
    const bool is_proved =
        SSL_session_reused(ssl.get()) == 1 || (SSL_get0_peer_certificate(ssl.get()) != nullptr &&
                                               SSL_get_verify_result(ssl.get()) == X509_V_OK);
    if (result == 1 && is_proved && wiring.secrets_known == 2) co_return;
    if (SSL_get_error(ssl.get(), result) != SSL_ERROR_WANT_READ) break;
    wiring.unread = co_await wire.read(wiring.lacking);
  }
  const std::string reason = last_error();
  co_await wire.drain(0);  // the alert, which tells the peer that it was refused
  throw Error(Code::kDenied, "the two ends do not have the same key (TLS: {})", reason);
}

}  // namespace millpond::tls
