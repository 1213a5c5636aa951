#include "protocol/packing/compression.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>

namespace millpond::packing {
namespace {

constexpr int kThoroughLevel = 1;
// The first that looks for matches of three bytes in so little. See journal/cold-data.md.
constexpr int kUtmostLevel = 12;

// Of 64 samples of four bytes. Random ones have 162 values, give or take 5, and no runs.
bool samples_look_random(ByteSpan data, size_t stride) {
  constexpr size_t kSamples = 64;
  constexpr size_t kSampleBytes = 4;
  constexpr int kLeastValues = 140;
  std::array<uint8_t, 256> seen{};
  for (size_t at = 0; at < kSamples * stride; at += stride) {
    if (std::memcmp(&data[at], &data[at + kSampleBytes / 2], kSampleBytes / 2) == 0) return false;
    for (const uint8_t value : data.subspan(at, kSampleBytes)) seen[value] = 1;
  }
  return std::accumulate(seen.begin(), seen.end(), 0) >= kLeastValues;
}

// Samples show what is already compressed or encrypted, far sooner than LZ4 finds that out. Those
// of the whole block find zeros and repeated sectors, and adjoining ones find repeats nearby.
bool looks_random(ByteSpan data) {
  return data.size() == kBlockBytes && samples_look_random(data, 64) &&
         samples_look_random(data.subspan(kBlockBytes / 2), 4);
}

// Both give zero if it does not fit.
size_t compress_lz4(ByteSpan data, std::span<uint8_t> to) {
  return LZ4_compress_default(reinterpret_cast<const char*>(data.data()),
                              reinterpret_cast<char*>(to.data()), static_cast<int>(data.size()),
                              static_cast<int>(to.size()));
}

size_t compress_zstd(ByteSpan data, Effort effort, std::span<uint8_t> to) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext{
      ZSTD_createCCtx(), ZSTD_freeCCtx};
  const int level = effort == Effort::kUtmost ? kUtmostLevel : kThoroughLevel;
  const size_t size =
      ZSTD_compressCCtx(kContext.get(), to.data(), to.size(), data.data(), data.size(), level);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

bool decompress_lz4(ByteSpan from, std::span<uint8_t> to) {
  const auto size = static_cast<int>(to.size());
  return LZ4_decompress_safe(reinterpret_cast<const char*>(from.data()),
                             reinterpret_cast<char*>(to.data()), static_cast<int>(from.size()),
                             size) == size;
}

bool decompress_zstd(ByteSpan from, std::span<uint8_t> to) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext{
      ZSTD_createDCtx(), ZSTD_freeDCtx};
  return ZSTD_decompressDCtx(kContext.get(), to.data(), to.size(), from.data(), from.size()) ==
         to.size();
}

}  // namespace

bool is_zeros(ByteSpan data) {
  return data[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
}

Compressed compress(ByteSpan data, Effort effort, uint8_t* scratch) {
  if (is_zeros(data)) return {Codec::kZeros, data.first(0)};
  if (looks_random(data)) return {Codec::kNone, data};
  const std::span to(scratch, data.size() / 16 * 15);
  const bool is_quick = effort == Effort::kQuick;
  const size_t size = is_quick ? compress_lz4(data, to) : compress_zstd(data, effort, to);
  if (size == 0) return {Codec::kNone, data};
  return {is_quick ? Codec::kLz4 : Codec::kZstd, to.first(size)};
}

bool decompress(Compressed from, std::span<uint8_t> to) {
  switch (from.codec) {
    case Codec::kNone:
      if (from.bytes.size() != to.size()) return false;
      std::ranges::copy(from.bytes, to.begin());
      return true;
    case Codec::kZeros:
      std::ranges::fill(to, 0);
      return true;
    case Codec::kLz4:
      return decompress_lz4(from.bytes, to);
    case Codec::kZstd:
      return decompress_zstd(from.bytes, to);
  }
  return false;
}

}  // namespace millpond::packing
