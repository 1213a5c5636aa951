#include "storm/pattern.h"

#include <array>

namespace millpond::bench {
namespace {

constexpr size_t kWords = kSectorBytes / sizeof(uint64_t);
using Stencil = std::array<uint64_t, kWords>;

// By how many of their words are new. The others repeat runs of earlier ones, so that a compressor
// finds many short matches, as in real data, and not one long one.
constexpr auto kStencils = [] {
  std::array<Stencil, kWords + 1> stencils{};
  for (size_t fresh = 1; fresh <= kWords; ++fresh) {
    Stencil& words = stencils[fresh];
    for (size_t i = 0, source = 0; i < kWords; ++i) {
      const bool is_new = i * fresh % kWords < fresh;
      words[i] = is_new ? derive(0, i) : words[source++];
      if (is_new) source = derive(fresh, i) % (i + 1);
    }
  }
  return stencils;
}();

// The new words in each sector of a block. A block draws one entry, and 0 makes it zeros.
using Spread = std::array<uint8_t, 20>;
constexpr Spread kImageSpread{64, 64, 64, 44, 36, 32, 28, 26, 25, 23,
                              22, 20, 19, 18, 16, 14, 12, 10, 6,  3};
constexpr Spread kWriteSpread{64, 32, 24, 20, 16, 14, 12, 10, 8, 6, 5, 4, 3, 2, 2, 1, 1, 0, 0, 0};

struct Print {
  const Stencil& stencil;
  uint64_t key;  // added to each word
};

Print print_of(Author author, uint64_t offset) {
  if (author.texture == Texture::kNoise) return {kStencils[kWords], derive(author.seed, offset)};
  const Spread& spread = author.texture == Texture::kImage ? kImageSpread : kWriteSpread;
  const size_t fresh = spread[derive(~author.seed, offset / kBlockBytes) % spread.size()];
  return {kStencils[fresh], fresh == 0 ? 0 : derive(author.seed, offset)};
}

}  // namespace

Bytes make_pattern(Author author, Range range) {
  Bytes bytes = Bytes::allocate(range.length);
  uint8_t* at = bytes.mutable_data();
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorBytes) {
    const auto [stencil, key] = print_of(author, offset);
    for (const uint64_t plain : stencil) {
      const uint64_t word = plain + key;
      std::memcpy(at, &word, sizeof word);
      at += sizeof word;
    }
  }
  return bytes;
}

bool matches_pattern(Author author, uint64_t offset, ByteSpan sectors) {
  CHECK(sectors.size() % kSectorBytes == 0);
  uint64_t difference = 0;
  for (size_t done = 0; done < sectors.size(); done += kSectorBytes) {
    const auto [stencil, key] = print_of(author, offset + done);
    for (size_t i = 0; i < kWords; ++i) {
      uint64_t word = 0;
      std::memcpy(&word, sectors.data() + done + i * sizeof word, sizeof word);
      difference |= word ^ (stencil[i] + key);
    }
  }
  return difference == 0;
}

bool holds_zeros(ByteSpan data) {
  return data.empty() ||
         (data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0);
}

}  // namespace millpond::bench
