// How cluster connections begin: both ends prove who they are in a TLS session, and then agree
// inside it whether to go on encrypting.
#pragma once

#include "runtime/rpc/network.h"
#include "runtime/tls/context.h"
#include "runtime/tls/credential.h"

namespace millpond::tls {

// A connection stays encrypted if either end wants it to. Each wants it more than the one before.
enum class Encryption : uint8_t {
  kNever,
  kAsServer,  // between machines
  kBetweenMachines,
  kAlways
};

class Handshake final : public rpc::Handshake {
 public:
  explicit Handshake(const Key& key, Encryption encryption = Encryption::kBetweenMachines)
      : Handshake(Keyring{.cluster = {key}}, encryption) {}
  explicit Handshake(const Keyring& keys, Encryption encryption = Encryption::kBetweenMachines);

  Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override;
  Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override;
  rpc::Identity self() const override { return keys_.credential.holder; }
  rpc::Signature sign(std::string_view text, const rpc::Identity& holder) const override;
  bool is_signed(std::string_view text, const rpc::Signature& by) const override;

 private:
  Task<std::unique_ptr<Stream>> agree(std::unique_ptr<Session> session, bool is_client) const;

  Keyring keys_;
  Context context_;
  Encryption encryption_;
};

}  // namespace millpond::tls
