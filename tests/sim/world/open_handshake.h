// A handshake that sends nothing, for tests that are not about TLS. A process is a member, unless
// it has been issued a credential.
#pragma once

#include <map>
#include <string>

#include "runtime/base/checksum.h"
#include "runtime/rpc/network.h"

namespace millpond::sim {

class OpenHandshake final : public rpc::Handshake {
 public:
  OpenHandshake() = default;
  // For one run of a process. It uses the counters and credentials of `common`.
  OpenHandshake(const OpenHandshake& common, const std::string& process)
      : common_(common), self_(identify(process)) {}

  // So many of the next greetings fail, as if they were damaged.
  mutable int failures = 0;
  mutable uint64_t greetings = 0;                            // that clients have begun
  mutable std::map<std::string, rpc::Identity> credentials;  // by process
  std::string (*process_at)(const Stream&) = nullptr;        // the other end

  Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override {
    ++common_.greetings;
    if (common_.failures > 0) {
      --common_.failures;
      throw Error(Code::kDenied, "the two ends do not have the same key");
    }
    co_return co_await as_server(std::move(stream));
  }
  Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override {
    rpc::Identity peer;
    if (common_.process_at != nullptr) peer = identify(common_.process_at(*stream));
    co_return {std::move(stream), std::move(peer)};
  }

  rpc::Identity self() const override { return self_; }
  rpc::Signature sign(std::string_view text, const rpc::Identity& /*holder*/) const override {
    CHECK(!self_.is_host());
    rpc::Signature signature{};
    const uint32_t sum = checksum(bytes_in(text));
    std::ranges::copy(bytes_of(sum), signature.begin());
    return signature;
  }
  bool is_signed(std::string_view text, const rpc::Signature& by) const override {
    return sign(text, {}) == by;
  }

 private:
  rpc::Identity identify(const std::string& process) const {
    const auto found = common_.credentials.find(process);
    return found == common_.credentials.end() ? rpc::Identity() : found->second;
  }

  const OpenHandshake& common_ = *this;
  const rpc::Identity self_{};
};

}  // namespace millpond::sim
