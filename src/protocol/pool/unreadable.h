// Telling a block that could not be read from one that was read and is wrong.
//
// The first may be sound at the next try, so nothing may be given up, or written over, because of
// it. It travels as zeros under a seal that stands for this. To a reader that does not know the
// seal, it is a damaged block.
#pragma once

#include <algorithm>

#include "protocol/pool/seal.h"
#include "runtime/io/env.h"

namespace millpond::pool {

inline constexpr Seal kUnreadableSeal{.tag_halves = {UINT32_MAX, UINT32_MAX}};

// After this long, those who wait for a block that cannot be read go on without it.
inline constexpr Duration kReadErrorsPass = 30s;

inline bool is_unreadable(Seal seal) {
  return seal.tag() == kUnreadableSeal.tag() && seal.checksum == kUnreadableSeal.checksum;
}
inline bool any_unreadable(const SealedBlocks& blocks) {
  return std::ranges::any_of(blocks, is_unreadable, &SealedBlock::seal);
}

}  // namespace millpond::pool
