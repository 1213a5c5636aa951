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

  Bytes data_or_zeros() const { return data.empty() ? Bytes::zeros(kBlockBytes) : data; }
};

// Consecutive slots of one segment.
using SealedBlocks = std::vector<SealedBlock>;

// The same with all their seals together, and all their data. A block of which there is no good
// copy has a seal of zeros.
struct SealedRun {
  Bytes seals;  // a Seal for each block
  Bytes data;   // the blocks, end to end
  // Empty if every block is plain. Else a uint32_t for where each starts and one for where the last
  // ends, counted from anywhere.
  Bytes bounds = {};

  uint32_t count() const { return static_cast<uint32_t>(seals.size() / sizeof(Seal)); }
  bool is_plain() const { return bounds.empty(); }
  Seal seal(uint32_t index) const { return load<Seal>(seals, index * sizeof(Seal)); }
  // Within `data`. The index may be count().
  size_t start(uint32_t index) const {
    if (is_plain()) return index * kBlockBytes;
    return load<uint32_t>(bounds, index * sizeof(uint32_t)) - load<uint32_t>(bounds);
  }
  size_t size(uint32_t index) const { return start(index + 1) - start(index); }
  ByteSpan block(uint32_t index) const { return ByteSpan(data).subspan(start(index), size(index)); }
  Bytes slice(uint32_t index) const { return data.slice(start(index), size(index)); }
};

// Consecutive slots of one segment, in as many runs as they were found in.
using SealedRuns = absl::InlinedVector<SealedRun, 2>;

// SealedRun::bounds for `count` blocks, given the size of each by its index.
template <class SizeOf>
Bytes bounds_of(uint32_t count, const SizeOf& size_of) {
  uint32_t plain = 0;
  while (plain < count && size_of(plain) == kBlockBytes) ++plain;
  if (plain == count) return {};
  Bytes bounds = Bytes::allocate((count + 1) * sizeof(uint32_t));
  for (uint32_t i = 0, at = 0; i <= count; ++i) {
    std::memcpy(bounds.mutable_data() + i * sizeof at, &at, sizeof at);
    if (i < count) at += size_of(i);
  }
  return bounds;
}

SealedRun part_of(const SealedRun& run, uint32_t first, uint32_t count);
// A block with no data becomes a plain one of zeros.
SealedRun join_blocks(const SealedBlocks& blocks);
SealedBlocks split_run(const SealedRun& run);

// Neither depends on the group.
Seal seal_of(Address address, uint64_t tag, ByteSpan data);
// The same seal, from the checksum of the block alone and its size.
Seal seal_of(Address address, uint64_t tag, uint32_t data_checksum, size_t bytes = kBlockBytes);
// The other way: the checksum of the block for which `seal` was made.
inline uint32_t checksum_under(Address address, Seal seal, size_t bytes) {
  return seal.checksum ^ seal_of(address, seal.tag(), 0U, bytes).checksum;
}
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
