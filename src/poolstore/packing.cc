#include "poolstore/packing.h"

#include <lz4.h>

namespace millpond::poolstore {

Bytes pack(const pool::SealedBlocks& blocks) {
  const auto count = static_cast<uint32_t>(blocks.size());
  if (!is_complete(blocks)) return {};
  Bytes packed = Bytes::allocate_aligned(
      round_up(table_bytes(count) + count * (sizeof(pool::Seal) + kBlockBytes), kBlockBytes));
  uint8_t* const start = packed.mutable_data();
  auto at = static_cast<uint32_t>(table_bytes(count));
  for (uint32_t i = 0; i < count; ++i) {
    std::memcpy(start + i * sizeof at, &at, sizeof at);
    std::memcpy(start + at, &blocks[i].seal, sizeof(pool::Seal));
    at += sizeof(pool::Seal);
    const int size =
        LZ4_compress_default(blocks[i].data.text().data(), reinterpret_cast<char*>(start + at),
                             kBlockBytes, kBlockBytes - 1);
    if (size == 0) std::memcpy(start + at, blocks[i].data.data(), kBlockBytes);
    at += size == 0 ? kBlockBytes : size;
  }
  std::memcpy(start + count * sizeof at, &at, sizeof at);
  const uint64_t stored = ceil_div(at, kBlockBytes);
  if (8 * stored > 7 * stored_blocks(count)) return {};
  std::memset(start + at, 0, stored * kBlockBytes - at);
  return packed.slice(0, stored * kBlockBytes);
}

pool::SealedBlock unpack(const Bytes& record) {
  if (record.size() <= sizeof(pool::Seal)) return {};
  const auto seal = load<pool::Seal>(record);
  const Bytes body = record.slice(sizeof seal);
  if (body.size() == kBlockBytes) return {seal, body};
  Bytes data = Bytes::allocate(kBlockBytes);
  const int size =
      LZ4_decompress_safe(body.text().data(), reinterpret_cast<char*>(data.mutable_data()),
                          static_cast<int>(body.size()), kBlockBytes);
  return {seal, size == kBlockBytes ? std::move(data) : Bytes()};
}

}  // namespace millpond::poolstore
