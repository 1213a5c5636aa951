// Memory that is kept for long, and so should take no part of the heap.
#pragma once

#include <sys/mman.h>

#include <new>

#include "runtime/base/bytes.h"

namespace millpond {

inline Bytes allocate_pages(size_t size) {
  void* const data =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) throw std::bad_alloc();
  return Bytes::borrow({static_cast<uint8_t*>(data), size}, [data, size] { munmap(data, size); });
}

}  // namespace millpond
