// Blocks whose bytes follow from a seed and a slot, so that any read can be checked.
#pragma once

#include "protocol/pool/seal.h"
#include "unit/probe_count.h"

namespace millpond::pool {

inline Bytes content_of(uint64_t seed, uint32_t slot) {
  Bytes data = Bytes::allocate(kBlockBytes);
  const uint64_t word = hash_of({.segment = {.layer = seed}, .slot = slot});
  for (size_t at = 0; at < kBlockBytes; at += sizeof word) {
    const uint64_t value = word + at;
    std::memcpy(data.mutable_data() + at, &value, sizeof value);
  }
  return data;
}

// Of every kind of size: small, just over a block, and now and then plain.
inline Bytes packed_content_of(uint64_t seed, uint32_t slot) {
  const uint64_t draw = hash_of({.segment = {.layer = seed}, .slot = slot});
  const uint64_t size = slot % 16 == 15 ? kBlockBytes
                        : slot % 3 == 1 ? kMostStoredBytes - draw % 100
                                        : 128 + draw % 3000;
  return flatten({content_of(seed, slot), content_of(~seed, slot)}).slice(0, size);
}
using Contents = Bytes (*)(uint64_t seed, uint32_t slot);

// Each block's tag is its slot.
inline std::vector<Block> blocks_of(uint64_t seed, uint32_t count, Contents contents = content_of) {
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (uint32_t slot = 0; slot < count; ++slot) blocks.push_back({slot, contents(seed, slot)});
  return blocks;
}

}  // namespace millpond::pool
