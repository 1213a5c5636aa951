// AES-256-GCM-SIV (RFC 8452), on any thread. A nonce may be used again: that shows only whether the
// two messages were the same. journal/packing.md has the reasons for this cipher.
#pragma once

#include "protocol/packing/key.h"
#include "runtime/base/bytes.h"

namespace millpond::packing {

using Nonce = std::array<uint8_t, 12>;
using Mac = std::array<uint8_t, 16>;

// `to` has room for as many bytes as `from`. The MAC also covers `header`.
Mac encrypt(const Secret& secret, const Nonce& nonce, ByteSpan header, ByteSpan from, uint8_t* to);
// False unless everything is as it was given to `encrypt`.
bool decrypt(const Secret& secret, const Nonce& nonce, ByteSpan header, ByteSpan from,
             const Mac& mac, uint8_t* to);

}  // namespace millpond::packing
