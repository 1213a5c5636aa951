#include "runtime/tls/handshake.h"

#include <algorithm>
#include <array>

#include "runtime/os/os.h"

namespace millpond::tls {

namespace {

// The first bytes that each end sends inside the session.
struct Terms {
  enum class Plain : uint8_t { kRefused, kIfDirect, kAccepted };
  static constexpr uint8_t kVersion = 1;

  uint8_t version = kVersion;
  Plain plain = Plain::kRefused;
  // "CLIENT SERVER", as the sender sees their addresses. If the two ends disagree, something relays
  // between them, and could take a plain connection over once they had proved the key.
  std::array<char, 125> route{};
  // Zero from 0.6.0 and earlier. They take this byte for the end of the route, and so find that
  // the routes differ.
  uint8_t is_after_0_6 = 1;
};
static_assert(sizeof(Terms) == 128);

Terms propose(Encryption encryption, const Stream& wire, bool is_client) {
  Terms terms;
  const std::optional<os::Ends> ends = os::ends_of(wire);
  if (ends) {
    const std::string route =
        is_client ? ends->near + " " + ends->far : ends->far + " " + ends->near;
    route.copy(terms.route.data(), terms.route.size());
  }
  if (encryption == Encryption::kNever || (encryption == Encryption::kAsServer && is_client)) {
    terms.plain = Terms::Plain::kAccepted;
  } else if (encryption != Encryption::kAlways && ends && wire.is_local()) {
    terms.plain = Terms::Plain::kIfDirect;
  }
  return terms;
}

bool allows_plain(const Terms& terms, bool is_direct) {
  return terms.plain == Terms::Plain::kAccepted ||
         (terms.plain == Terms::Plain::kIfDirect && is_direct);
}

rpc::Signature signature_by(const Key& key, std::string_view text) {
  return load<rpc::Signature>(bytes_of(key.derive("grant", text)));
}

}  // namespace

Handshake::Handshake(const Keyring& keys, Encryption encryption)
    : keys_(keys), context_(keys.proofs()), encryption_(encryption) {}

Task<rpc::Proved> Handshake::as_client(std::unique_ptr<Stream> stream) const {
  Proof proof;
  stream = co_await agree(co_await context_.connect(std::move(stream), &proof), true);
  co_return {std::move(stream), keys_.identify(proof)};
}

Task<rpc::Proved> Handshake::as_server(std::unique_ptr<Stream> stream) const {
  Proof proof;
  stream = co_await agree(co_await context_.accept(std::move(stream), &proof), false);
  co_return {std::move(stream), keys_.identify(proof)};
}

rpc::Signature Handshake::sign(std::string_view text, const rpc::Identity& holder) const {
  return signature_by(keys_.cluster.at(holder.key), text);
}

bool Handshake::is_signed(std::string_view text, const rpc::Signature& by) const {
  return std::ranges::any_of(keys_.cluster, [&](const Key& key) {
    return CRYPTO_memcmp(signature_by(key, text).data(), by.data(), by.size()) == 0;
  });
}

Task<std::unique_ptr<Stream>> Handshake::agree(std::unique_ptr<Session> session,
                                               bool is_client) const {
  const Terms ours = propose(encryption_, session->wire(), is_client);
  session->write(Bytes::copy(bytes_of(ours)));
  const auto theirs = load<Terms>(co_await session->read(sizeof(Terms)));
  if (theirs.version != Terms::kVersion) {
    throw Error(Code::kDenied, "the peer's handshake has version {}, and this program's {}",
                theirs.version, Terms::kVersion);
  }
  const bool is_direct = theirs.is_after_0_6 != 0 && ours.route == theirs.route;
  if (allows_plain(ours, is_direct) && allows_plain(theirs, is_direct)) {
    co_return Session::unwrap(std::move(session));
  }
  co_return session;
}

}  // namespace millpond::tls
