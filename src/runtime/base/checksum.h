// The one checksum of every stored format and message.
#pragma once

#include <isa-l/crc.h>

#include "runtime/base/bytes.h"

namespace millpond {

// CRC-32C. Pass an earlier result as `seed` to continue it, or to bind the bytes to an identity.
inline uint32_t checksum(ByteSpan bytes, uint32_t seed = 0) {
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~seed);
}

}  // namespace millpond
