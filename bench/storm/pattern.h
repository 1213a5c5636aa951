// The bytes that the storm writes, and the chance that it draws on: both cheap, and both from
// seeds.
#pragma once

#include <cmath>

#include "runtime/base/bytes.h"
#include "runtime/base/mix.h"
#include "runtime/base/units.h"

namespace millpond::bench {

struct Range {
  uint64_t offset = 0;
  uint32_t length = 0;

  uint64_t end() const { return offset + length; }
  bool contains(uint64_t at) const { return offset <= at && at < end(); }
  bool overlaps(Range other) const { return offset < other.end() && other.offset < end(); }
};

// A seed for one use of `seed`. This is the SplitMix64 generator's `use`th output.
constexpr uint64_t derive(uint64_t seed, uint64_t use) { return mix(use + 1, seed); }

// A UniformRandomBitGenerator small enough to give every desktop its own.
class Rng {
 public:
  explicit Rng(uint64_t seed) : seed_(seed) {}

  using result_type = uint64_t;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }
  uint64_t operator()() { return derive(seed_, thrown_++); }

  uint64_t below(uint64_t bound) { return (*this)() % bound; }
  double fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  double exponential(double mean) { return -mean * std::log1p(-fraction()); }
  // Below `bound`, with each doubling of the result as likely as any other: Zipf's law.
  uint64_t skewed(uint64_t bound) {
    return (static_cast<uint64_t>(std::pow(static_cast<double>(bound + 1), fraction())) - 1) %
           bound;
  }

 private:
  uint64_t seed_;
  uint64_t thrown_ = 0;
};

// How data compresses: not at all, or under LZ4 as a recorded image and its guests' writes did.
enum class Texture : uint8_t { kNoise, kImage, kWrites };

struct Author {
  uint64_t seed = 0;
  Texture texture = Texture::kNoise;
};

// Every word of a sector depends on `author` and on the sector's place, so data that is stale,
// torn, misplaced or another disk's never matches, and none of it deduplicates. The exception is
// the blocks of zeros among Texture::kWrites.
Bytes make_pattern(Author author, Range range);
bool matches_pattern(Author author, uint64_t offset, ByteSpan sectors);
bool holds_zeros(ByteSpan data);

}  // namespace millpond::bench
