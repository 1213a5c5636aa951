// Which of a node's shards serves a read.
#pragma once

#include "protocol/pool/seal.h"

namespace millpond::pool {

inline constexpr uint32_t kShardRangeBlocks = 256;

// By ranges of 1 MiB, so that a block is cached once and a hot segment spreads. Any shard can serve
// any read, so this may change between versions.
inline size_t shard_of(Address address, size_t shards) {
  address.slot /= kShardRangeBlocks;
  // The low bits choose among the copies.
  return (hash_of(address) >> 32) % shards;
}

}  // namespace millpond::pool
