// Trial settings, which a harness changes through a shared file while processes run.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdint>
#include <cstdlib>
inline int64_t knob(int i) {
  static const volatile int64_t* const k = []() -> int64_t* {
    static int64_t none[32];
    const char* f = getenv("MP_KNOBS");
    return f ? (int64_t*)mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(f, O_RDONLY | O_CLOEXEC), 0) : none;
  }();
  return k[i];
}
#include <fstream>
#include <string>
inline bool on(int i) {
  static const int side = [] {
    std::string word;
    std::ifstream in("/proc/self/cmdline");
    for (int n = 0; n < 4; ++n) std::getline(in, word, '\0');
    return word.starts_with("host") ? 2 - word.back() % 2 : word.starts_with("node") ? 1 + (word != "node1") : -1;
  }();
  return knob(i) == side;
}
inline void fetch_ahead(const void* p, size_t n) { for (size_t i = 0; i < n; i += 64) __builtin_prefetch((const char*)p + i); }
