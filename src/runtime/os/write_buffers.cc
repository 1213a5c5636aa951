#include "runtime/os/write_buffers.h"

#include <sys/mman.h>

namespace millpond::os {

WriteBuffers::WriteBuffers() {
  for (Bytes& page : pages_) {
    page = Bytes::allocate_aligned(kPageBytes, kPageBytes);
    // Both are hints. The heap may have given these addresses small pages already.
    madvise(page.mutable_data(), kPageBytes, MADV_DONTNEED);
    madvise(page.mutable_data(), kPageBytes, MADV_HUGEPAGE);
    // A huge page's first touch can take milliseconds.
    std::memset(page.mutable_data(), 0, kPageBytes);
  }
}

Bytes WriteBuffers::take(size_t size) {
  if (size > kPageBytes - taken_) {
    if (size > kPageBytes || pages_[1].is_shared()) return Bytes::allocate_aligned(size);
    std::swap(pages_[0], pages_[1]);
    taken_ = 0;
  }
  taken_ += size;
  return pages_[0].slice(taken_ - size, size);
}

}  // namespace millpond::os
