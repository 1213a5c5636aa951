// AES-128-GCM under one key, in one direction. Any one thread at a time may use it.
#pragma once

#include <array>
#include <memory>

#include "runtime/base/bytes.h"

namespace millpond::tls {

class Gcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagBytes = 16;

  // With Intel's library if the processor suits it. That takes under a third of OpenSSL 3.0's time:
  // see journal/a-hosts-cpu.md.
  static std::unique_ptr<Gcm> make(const Key& key, bool encrypts);
  // With OpenSSL, which runs anywhere.
  static std::unique_ptr<Gcm> make_portable(const Key& key, bool encrypts);

  virtual ~Gcm() = default;

  // A message is begin(), any number of pass(), and then sign() or verify().
  virtual void begin(const Nonce& nonce, ByteSpan header) = 0;
  virtual void pass(ByteSpan from, uint8_t* to) = 0;
  virtual void sign(uint8_t* tag) = 0;
  virtual bool verify(const uint8_t* tag) = 0;
};

}  // namespace millpond::tls
