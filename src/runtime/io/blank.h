// Telling a device that may be formatted from one that holds somebody else's data.
#pragma once

#include "runtime/base/bytes.h"
#include "runtime/base/units.h"

namespace millpond {

// File systems, volume managers and partition tables all leave a mark this near one end.
inline constexpr uint64_t kBlankBytes = 256 * kKiB;

// Whether both ends are zeros, apart from the block at `spare_at`. A format writes that one first,
// and may have been cut short.
inline bool is_blank(const Bytes& head, const Bytes& tail, uint64_t spare_at) {
  const auto is_zero = [](const Bytes& bytes) { return bytes == Bytes::zeros(bytes.size()); };
  return is_zero(head.slice(0, spare_at)) && is_zero(head.slice(spare_at + kBlockBytes)) &&
         is_zero(tail);
}

}  // namespace millpond
