#include "storm/mix.h"

#include <numeric>

namespace millpond::bench {
namespace {

// Stands for any whole number of sectors below a block, of which it is the mean.
constexpr uint32_t kSmall = kBlockBytes / 2;
constexpr std::array<uint32_t, Sizes().size()> kLengths{4 * kKiB,  kSmall,    8 * kKiB,
                                                        16 * kKiB, 32 * kKiB, 64 * kKiB};
constexpr double kMisaligned = 0.10;  // of requests of a block or more
constexpr uint64_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

uint32_t draw_length(const Sizes& sizes, Rng& rng) {
  double left = rng.fraction();
  for (size_t i = 0; i < sizes.size(); ++i) {
    left -= sizes[i];
    if (left < 0) return kLengths[i];
  }
  return kLengths.back();
}

}  // namespace

Range draw_shape(const Sizes& sizes, Rng& rng) {
  const uint32_t bytes = draw_length(sizes, rng);
  const auto some_sectors = [&] { return 1 + rng.below(kSectorsPerBlock - 1); };
  if (bytes != kSmall) return {rng.chance(kMisaligned) ? some_sectors() * kSectorBytes : 0, bytes};
  const uint64_t sectors = some_sectors();
  return {rng.below(kSectorsPerBlock - sectors + 1) * kSectorBytes,
          static_cast<uint32_t>(sectors * kSectorBytes)};
}

double mean_bytes(const Sizes& sizes) {
  return std::inner_product(sizes.begin(), sizes.end(), kLengths.begin(), 0.0);
}

}  // namespace millpond::bench
