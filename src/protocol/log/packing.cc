#include "protocol/log/packing.h"

#include <lz4.h>

#include <algorithm>

#include "protocol/log/record.h"
#include "runtime/base/checksum.h"

namespace millpond::log {

Bytes pack(ByteSpan data) {
  const uint64_t most = round_down(data.size() * 7 / 8, kSectorBytes);
  if (most == 0) return {};
  Bytes packed = Bytes::allocate(most);
  const int size = LZ4_compress_default(reinterpret_cast<const char*>(data.data()),
                                        reinterpret_cast<char*>(packed.mutable_data()),
                                        static_cast<int>(data.size()), static_cast<int>(most));
  if (size <= 0) return {};
  const uint64_t padded = round_up(size, kSectorBytes);
  std::fill(packed.mutable_data() + size, packed.mutable_data() + padded, 0);
  return packed.slice(0, padded);
}

// Decoding stops at the length that is asked for, and so never looks at the padding.
bool unpack(ByteSpan packed, std::span<uint8_t> to) {
  const auto size = static_cast<int>(to.size());
  return LZ4_decompress_safe_partial(reinterpret_cast<const char*>(packed.data()),
                                     reinterpret_cast<char*>(to.data()),
                                     static_cast<int>(packed.size()), size, size) == size;
}

Bytes unpack_checked(ByteSpan packed, uint64_t length, uint32_t data_checksum) {
  if (length > kMaxRecordBytes) return {};
  Bytes data = Bytes::allocate(length);
  const bool good =
      unpack(packed, {data.mutable_data(), length}) && checksum(data) == data_checksum;
  return good ? data : Bytes();
}

}  // namespace millpond::log
