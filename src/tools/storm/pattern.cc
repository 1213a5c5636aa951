#include "tools/storm/pattern.h"

#include <array>

namespace millpond::bench {
namespace {

constexpr auto kNoise = [] {
  std::array<uint64_t, kSectorBytes / sizeof(uint64_t)> noise{};
  for (size_t i = 0; i < noise.size(); ++i) noise[i] = derive(0, i);
  return noise;
}();

}  // namespace

Bytes make_pattern(uint64_t author, Range range) {
  Bytes bytes = Bytes::allocate(range.length);
  uint8_t* at = bytes.mutable_data();
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorBytes) {
    const uint64_t key = derive(author, offset);
    for (const uint64_t noise : kNoise) {
      const uint64_t word = noise + key;
      std::memcpy(at, &word, sizeof word);
      at += sizeof word;
    }
  }
  return bytes;
}

bool matches_pattern(uint64_t author, uint64_t offset, ByteSpan sector) {
  CHECK(sector.size() == kSectorBytes);
  const uint64_t key = derive(author, offset);
  uint64_t difference = 0;
  for (size_t i = 0; i < kNoise.size(); ++i) {
    uint64_t word = 0;
    std::memcpy(&word, sector.data() + i * sizeof word, sizeof word);
    difference |= word ^ (kNoise[i] + key);
  }
  return difference == 0;
}

}  // namespace millpond::bench
