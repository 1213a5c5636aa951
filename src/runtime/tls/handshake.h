// How cluster connections begin: both ends prove the cluster's key in a TLS session, and then agree
// inside it whether to go on encrypting. A client refuses a server that is older than 0.6.0.
#pragma once

#include "runtime/rpc/network.h"
#include "runtime/tls/context.h"
#include "runtime/tls/key.h"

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
  explicit Handshake(const Key& key, Encryption encryption = Encryption::kBetweenMachines);

  Task<std::unique_ptr<Stream>> as_client(std::unique_ptr<Stream> stream) const override;
  Task<std::unique_ptr<Stream>> as_server(std::unique_ptr<Stream> stream) const override;

 private:
  Task<std::unique_ptr<Stream>> agree(std::unique_ptr<Session> session, bool is_client) const;

  Context context_;
  Encryption encryption_;
};

}  // namespace millpond::tls
