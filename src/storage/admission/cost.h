// What a write costs, in credits and in room in the pool.
#pragma once

#include <algorithm>

#include "protocol/pool/blocks.h"

namespace millpond::admission {

// What a node grants to every disk that appends to it, for each unit of the disk's weight.
struct Grant {
  uint64_t share = 0;  // credits a second; zero while the log is under no pressure
  uint64_t burst = 0;  // how many may be saved up
  // Credits a second that a disk may go on spending, whatever the share, if it has asked no more.
  uint64_t light_rate = 0;

  bool operator==(const Grant&) const = default;
};

// A credit is a byte of data. A zeroing has none, and counts as the smallest write.
constexpr uint64_t credits_for(uint64_t data_bytes) { return std::max(data_bytes, kSectorBytes); }

// Besides its blocks, a destage writes the start of a segment and a page or two of a map.
inline constexpr uint64_t kPoolBytesPerDestage = 4 * kBlockBytes;

// For each block: its line in a segment's table, and its entry in a map.
inline constexpr uint64_t kBookkeeping = 64;

// The most that a record can take in the pool, for one copy: whole blocks, with their checksums
// and their map entries. A zeroing stores only the blocks that it covers in part.
constexpr uint64_t pool_bytes_for(uint64_t offset, uint64_t length, bool zero) {
  const uint64_t head = offset % kBlockBytes;
  const uint64_t edges = uint64_t{head != 0} + uint64_t{(head + length) % kBlockBytes != 0};
  const uint64_t blocks = zero ? edges : ceil_div(head + length, kBlockBytes);
  return blocks * (kBlockBytes + kBookkeeping) + (zero ? kBookkeeping : 0);
}

// The same for a record of pieces. A block that it covers in part may have to be packed anew,
// whole.
constexpr uint64_t pool_bytes_for_pieces(uint64_t offset, uint64_t length, uint64_t packed_bytes) {
  const uint64_t head = offset % kBlockBytes;
  const uint64_t blocks = ceil_div(head + length, kBlockBytes);
  const uint64_t edges = uint64_t{head != 0} + uint64_t{(head + length) % kBlockBytes != 0};
  const uint64_t data = round_up(packed_bytes, kSectorBytes) + edges * pool::kMostStoredBytes;
  return std::min(data, blocks * pool::kMostStoredBytes) + blocks * kBookkeeping;
}

}  // namespace millpond::admission
