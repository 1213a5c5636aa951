// The cleaner marks the names of the segments that it need never recompress again. The mark so
// follows them through repair and merges, and nothing else has to remember it.
#pragma once

#include "protocol/pool/blocks.h"

namespace millpond::pool {

// In the counter, from level 7 on. Floors count without it.
inline constexpr uint32_t kRecompressed = uint32_t{1} << 31;

inline bool is_recompressed(SegmentId id) { return (id.counter & kRecompressed) != 0; }
inline uint32_t writer_counter(SegmentId id) { return id.counter & ~kRecompressed; }

}  // namespace millpond::pool
