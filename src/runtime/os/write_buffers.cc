#include "runtime/os/write_buffers.h"

#include <sys/mman.h>

namespace millpond::os {

WriteBuffers::WriteBuffers() {
  constexpr size_t kHugePageBytes = 2 * kMiB;
  for (Bytes& half : halves_) {
    half = Bytes::allocate_aligned(kHalfBytes, kHugePageBytes);
    // Both are hints. The heap may have given these addresses small pages already.
    madvise(half.mutable_data(), kHalfBytes, MADV_DONTNEED);
    madvise(half.mutable_data(), kHalfBytes, MADV_HUGEPAGE);
    // A huge page's first touch can take milliseconds.
    std::memset(half.mutable_data(), 0, kHalfBytes);
  }
}

Bytes WriteBuffers::take(size_t size) {
  if (size > kHalfBytes - taken_) {
    if (size > kHalfBytes || halves_[1].is_shared()) return Bytes::allocate_aligned(size);
    std::swap(halves_[0], halves_[1]);
    taken_ = 0;
  }
  taken_ += size;
  return halves_[0].slice(taken_ - size, size);
}

}  // namespace millpond::os
