// The source of every choice in a simulation.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <random>
#include <span>

#include "runtime/base/error.h"
#include "runtime/base/units.h"

namespace millpond::sim {

// How long something takes: usually between `least` and `most`, and now and then up to `worst`.
struct Latency {
  Duration least{};
  Duration most{};
  double straggler_rate = 0;
  Duration worst{};
};

class Random : public std::mt19937_64 {
 public:
  explicit Random(uint64_t seed) : std::mt19937_64(seed) {}

  uint64_t below(uint64_t bound) {
    CHECK(bound > 0);
    return (*this)() % bound;
  }
  // Both ends are included.
  uint64_t between(uint64_t least, uint64_t most) { return least + below(most - least + 1); }
  Duration between(Duration least, Duration most) {
    return least + Duration(below((most - least).count() + 1));
  }
  bool chance(double rate) { return rate > 0 && static_cast<double>((*this)()) < rate * 0x1p64; }

  Duration draw(const Latency& latency) {
    const bool straggler = chance(latency.straggler_rate);
    return between(latency.least, std::max(latency.most, straggler ? latency.worst : 0ns));
  }

  template <class Range>
  auto& pick(Range& range) {
    return *std::next(std::begin(range), static_cast<ptrdiff_t>(below(std::size(range))));
  }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return pick(choices);
  }

  void fill(std::span<uint8_t> bytes) {
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>((*this)());
  }
};

}  // namespace millpond::sim
