// A hash that every process and every release agrees on, for placement.
#pragma once

#include <cstdint>

namespace millpond {

// The SplitMix64 finaliser, over two values.
constexpr uint64_t mix(uint64_t a, uint64_t b) {
  uint64_t x = a * 0x9e3779b97f4a7c15 + b;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace millpond
