// A loop that wakes for one request finds little of its memory in the processor's caches. Misses
// that are begun together take hardly longer than one. See journal/a-hosts-cpu.md.
#pragma once

#include <cstddef>
#include <cstdlib>

namespace millpond {

inline bool xknob(const char* name) { return getenv(name) != nullptr; }

inline void prefetch(const void* memory, size_t size) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < size; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(memory) + at);
  }
}

}  // namespace millpond
