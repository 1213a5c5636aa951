// The framing of the handshake: the greeting, the client's options, and the replies to them.
#pragma once

#include <optional>

#include "runtime/base/units.h"
#include "runtime/io/env.h"

namespace millpond::nbd {

inline constexpr size_t kMaxUnsentBytes = 64 * kKiB;

// Its calls throw if the client breaks the protocol, or is silent for `patience`.
class OptionExchange {
 public:
  OptionExchange(Scheduler& scheduler, Stream& stream, Duration patience)
      : scheduler_(scheduler), stream_(stream), patience_(patience) {}

  // Gives the client's flags.
  Task<uint32_t> greet();
  // The next option's payload, or nothing if that was too large to keep.
  Task<std::optional<Bytes>> next();
  // The one being answered.
  uint32_t option() const { return option_; }
  void reply(uint32_t type, ByteSpan fixed = {}, std::string_view text = {});
  // Waits until at most `unsent` bytes of the replies are left.
  Task<> drain(size_t unsent);

 private:
  Task<std::optional<Bytes>> read_option();

  Scheduler& scheduler_;
  Stream& stream_;
  Duration patience_;
  uint32_t option_ = 0;
};

// Greets the client, and refuses its options until it asks for TLS. Gives its flags. The caller
// sets the time limit, and starts TLS.
Task<uint32_t> demand_tls(OptionExchange option_exchange);

}  // namespace millpond::nbd
