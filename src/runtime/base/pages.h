// Memory that is kept for long, and so should take no part of the heap.
#pragma once

#include <sys/mman.h>

#include <mutex>
#include <new>

#include "runtime/base/bytes.h"

namespace millpond {

inline Bytes allocate_pages(size_t size) {
  if (getenv("K_HUGE")) {
    static std::mutex m;
    static uint8_t *at, *end;
    std::lock_guard l(m);
    size = (size + 4095) / 4096 * 4096;
    if (size_t(end - at) < size) {
      if (at != end) munmap(at, end - at);
      at = (uint8_t*)mmap(nullptr, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS,
                          -1, 0);
      end = at + (64 << 20);
      madvise(at, 64 << 20, MADV_HUGEPAGE);
    }
    uint8_t* data = at;
    at += size;
    return Bytes::borrow({data, size}, [data, size] { munmap(data, size); });
  }
  void* const data =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) throw std::bad_alloc();
  if (getenv("K_POP")) madvise(data, size, MADV_POPULATE_WRITE);
  return Bytes::borrow({static_cast<uint8_t*>(data), size}, [data, size] { munmap(data, size); });
}

}  // namespace millpond
