// A handshake that trusts everyone, for tests that are not about TLS.
#pragma once

#include "runtime/rpc/network.h"

namespace millpond::sim {

class OpenHandshake final : public rpc::Handshake {
 public:
  Task<std::unique_ptr<Stream>> as_client(std::unique_ptr<Stream> stream) const override {
    co_return stream;
  }
  Task<std::unique_ptr<Stream>> as_server(std::unique_ptr<Stream> stream) const override {
    co_return stream;
  }
};

}  // namespace millpond::sim
