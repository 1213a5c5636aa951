// A block that a device keeps in two places, so that either restores the other.
#pragma once

#include <algorithm>
#include <array>

#include "runtime/io/env.h"

namespace millpond::drive {

// `record`, padded with zeros to a block.
inline Bytes block_of(ByteSpan record) {
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::fill(std::ranges::copy(record, block.mutable_data()).out, block.mutable_data() + kBlockBytes,
            0);
  return block;
}

// Writes `block` at each of the offsets that gives anything else, one after the other. Returns how
// many did.
inline Task<uint64_t> mend_twins(File& file, std::array<uint64_t, 2> offsets, Bytes block) {
  uint64_t mended = 0;
  for (const uint64_t offset : offsets) {
    const Result<Bytes> found = co_await attempt(file.read(offset, kBlockBytes));
    if (found && *found == block) continue;
    co_await file.write(offset, block, File::Durability::kOnReturn);
    ++mended;
  }
  co_return mended;
}

}  // namespace millpond::drive
