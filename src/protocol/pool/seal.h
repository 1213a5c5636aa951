// The checksum that binds a block to its place and its tag. The writer of a segment computes it; it
// is stored and sent unchanged, so the reader's check covers every disk, wire and cache between.
#pragma once

#include <array>
#include <vector>

#include "protocol/pool/blocks.h"

namespace millpond::pool {

struct Seal {
  std::array<uint32_t, 2> tag_halves{};  // so that a Seal needs no padding
  uint32_t checksum = 0;

  uint64_t tag() const { return std::bit_cast<uint64_t>(tag_halves); }
};
static_assert(sizeof(Seal) == 12);

struct SealedBlock {
  Seal seal;
  Bytes data;  // empty if no good copy of the block has been found
};

// Consecutive slots of one segment.
using SealedBlocks = std::vector<SealedBlock>;

// The same in two buffers, as they travel. A block of which there is no good copy has a seal of
// zeros.
struct SealedRun {
  Bytes seals;  // a Seal for each block
  Bytes data;

  uint32_t count() const { return static_cast<uint32_t>(seals.size() / sizeof(Seal)); }
  Seal seal(uint32_t index) const { return load<Seal>(seals, index * sizeof(Seal)); }
  ByteSpan block(uint32_t index) const {
    return ByteSpan(data).subspan(index * kBlockBytes, kBlockBytes);
  }
};

// Neither depends on the group.
Seal seal_of(Address address, uint64_t tag, ByteSpan data);
// The same seal, from the checksum of the block alone.
Seal seal_of(Address address, uint64_t tag, uint32_t data_checksum);
bool is_intact(Address address, Seal seal, ByteSpan data);
inline bool is_intact(Address address, const SealedBlock& block) {
  return is_intact(address, block.seal, block.data);
}
bool is_intact(Address address, const SealedRun& run);

// Of the segment and slot, and the same in every process.
uint64_t hash_of(Address address);

bool is_complete(const SealedBlocks& blocks);
// See lost_sectors.h.
bool has_lost_sectors(const SealedBlocks& blocks);

}  // namespace millpond::pool
