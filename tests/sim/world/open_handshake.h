// A handshake that trusts everyone, for tests that are not about TLS.
#pragma once

#include "runtime/rpc/network.h"

namespace millpond::sim {

class OpenHandshake final : public rpc::Handshake {
 public:
  // So many of the next greetings fail, as if they were damaged.
  mutable int failures = 0;
  mutable uint64_t greetings = 0;  // that clients have begun

  Task<std::unique_ptr<Stream>> as_client(std::unique_ptr<Stream> stream) const override {
    ++greetings;
    if (failures > 0) {
      --failures;
      throw Error(Code::kDenied, "the two ends do not have the same key");
    }
    co_return stream;
  }
  Task<std::unique_ptr<Stream>> as_server(std::unique_ptr<Stream> stream) const override {
    co_return stream;
  }
};

}  // namespace millpond::sim
