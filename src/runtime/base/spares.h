// Memory for what lives no longer than a request: coroutine frames and buffers. Each thread keeps
// some of what it has freed, by size, and reuses the latest, which is still in its cache.
#pragma once

#include <cstddef>
#include <cstdint>

namespace millpond::spares {

void* take(size_t size);
// Any thread may give back what another took. `size` is what was asked for.
void give(void* memory, size_t size);

// How often this thread has called take(), and how often that had to ask the heap.
struct Counts {
  uint64_t taken = 0;
  uint64_t from_heap = 0;
};
Counts counts();

// A base for small objects that are made for each request.
struct Recycled {
  static void* operator new(size_t size) { return take(size); }
  static void operator delete(void* memory, size_t size) { give(memory, size); }
};

}  // namespace millpond::spares
