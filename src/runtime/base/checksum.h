// The one checksum of every stored format and message.
#pragma once

#include <isa-l/crc.h>

#include "runtime/base/bytes.h"

namespace millpond {

// CRC-32C. Pass an earlier result as `seed` to continue it, or to bind the bytes to an identity.
inline uint32_t checksum(ByteSpan bytes, uint32_t seed = 0) {
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~seed);
}

// The checksum of up to two blocks of zeros.
inline uint32_t checksum_zeros(size_t bytes, uint32_t seed = 0) {
  static constexpr uint8_t kZeros[2 * kBlockBytes]{};
  return checksum(ByteSpan(kZeros).first(bytes), seed);
}

// The checksum of two pieces together, from that of each. The second is two blocks at most. A CRC
// is linear, so the first only has to be moved past as many zeros.
inline uint32_t join_checksums(uint32_t first, uint32_t second, size_t second_bytes) {
  return ~checksum_zeros(second_bytes, ~first) ^ second;
}

}  // namespace millpond
