// The rates and sizes of the storms that are made up. docs/dev/benchmarks.md gives them in one
// table.
#pragma once

#include <array>

#include "storm/pattern.h"

namespace millpond::bench {

inline constexpr size_t kDesktopsPerHost = 30;

// The share of requests that have each length: 4 KiB, less, 8, 16, 32 and 64 KiB.
using Sizes = std::array<double, 6>;

// What differs between them. Rates are an average desktop's.
struct Mix {
  double reads_per_second;
  Sizes read_sizes;
  bool ordered;  // whether all clones of an image read it in one order
};

inline constexpr double kWritesPerSecond = 39;
inline constexpr Sizes kWriteSizes{0.80, 0.08, 0.06, 0.035, 0.02, 0.005};
inline constexpr Mix kSyntheticMix{60, {0.70, 0.04, 0.08, 0.08, 0.06, 0.04}, true};
inline constexpr Mix kUnorderedMix{100, {0.40, 0.04, 0.15, 0.18, 0.14, 0.09}, false};

// A request's length, and its offset from a block boundary.
Range draw_shape(const Sizes& sizes, Rng& rng);
double mean_bytes(const Sizes& sizes);

}  // namespace millpond::bench
