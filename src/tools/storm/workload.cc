#include "tools/storm/workload.h"

#include <algorithm>
#include <array>

namespace millpond::bench {
namespace {

struct Size {
  uint32_t bytes;
  double of_writes;
  double of_reads;
};

// Stands for any whole number of sectors below a block, of which it is the mean.
constexpr uint32_t kSmall = kBlockBytes / 2;
constexpr std::array<Size, 6> kSizes{{
    {4 * kKiB, 0.80, 0.70},
    {kSmall, 0.08, 0.04},
    {8 * kKiB, 0.06, 0.08},
    {16 * kKiB, 0.035, 0.08},
    {32 * kKiB, 0.02, 0.06},
    {64 * kKiB, 0.005, 0.04},
}};
constexpr double kMisaligned = 0.10;  // of requests of a block or more
constexpr uint64_t kSectorsPerBlock = kBlockBytes / kSectorBytes;

constexpr double kMeanBurst = 4;
constexpr double kMeanGapSeconds = 100e-6;  // within a burst

// The other reads follow the image's boot order.
constexpr double kReadsOfOwnWrites = 0.15;
constexpr double kReadsOutOfOrder = 0.05;
constexpr double kBootReadsSkipped = 0.10;

// The other writes fall anywhere on the disk.
constexpr double kWritesToHotBlocks = 0.45;
constexpr double kWritesOverImage = 0.15;
constexpr uint64_t kHotBlocks = 65536;
constexpr double kAgeingOverImage = 0.02;

double share_of(const Size& size, Kind kind) {
  return kind == Kind::kWrite ? size.of_writes : size.of_reads;
}

uint32_t draw_size(Kind kind, Dice& dice) {
  double left = dice.fraction();
  for (const Size& size : kSizes) {
    left -= share_of(size, kind);
    if (left < 0) return size.bytes;
  }
  return kSizes.back().bytes;
}

}  // namespace

Range draw_shape(Kind kind, Dice& dice) {
  const uint32_t bytes = draw_size(kind, dice);
  const auto some_sectors = [&] { return 1 + dice.below(kSectorsPerBlock - 1); };
  if (bytes != kSmall) return {dice.chance(kMisaligned) ? some_sectors() * kSectorBytes : 0, bytes};
  const uint64_t sectors = some_sectors();
  return {dice.below(kSectorsPerBlock - sectors + 1) * kSectorBytes,
          static_cast<uint32_t>(sectors * kSectorBytes)};
}

double mean_bytes(Kind kind) {
  double mean = 0;
  for (const Size& size : kSizes) mean += size.bytes * share_of(size, kind);
  return mean;
}

// The mean is 1, and the busiest fifth issue 48% of the requests.
double activity_at(double rank) { return 0.4 + 3 * std::pow(rank, 4); }

Arrivals::Arrivals(uint64_t seed, double activity)
    : dice_(seed),
      mean_pause_seconds_(kMeanBurst / (activity * (kWritesPerSecond + kReadsPerSecond)) -
                          (kMeanBurst - 1) * kMeanGapSeconds) {}

Arrivals::Arrival Arrivals::next() {
  if (last_.ends_burst) {
    const bool writes = dice_.chance(kWritesPerSecond / (kWritesPerSecond + kReadsPerSecond));
    last_.kind = writes ? Kind::kWrite : Kind::kRead;
  }
  last_.due +=
      from_seconds(dice_.exponential(last_.ends_burst ? mean_pause_seconds_ : kMeanGapSeconds));
  last_.ends_burst = dice_.chance(1 / kMeanBurst);
  return last_;
}

Range Addresses::next_read() {
  const std::vector<Range>& writes = ledger_.writes();
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  const double choice = dice_.fraction();
  if (choice < kReadsOutOfOrder) return boot[dice_.below(boot.size())];
  if (choice < kReadsOutOfOrder + kReadsOfOwnWrites && !writes.empty()) {
    // Half are recent, and may be in flight. The others are of any age.
    const uint64_t age =
        dice_.chance(0.5) ? dice_.skewed(writes.size()) : dice_.below(writes.size());
    const uint64_t offset = writes[writes.size() - 1 - age].offset;
    return place(draw_shape(Kind::kRead, dice_), round_down(offset, kBlockBytes));
  }
  while (dice_.chance(kBootReadsSkipped)) ++boot_step_;
  return boot[boot_step_++ % boot.size()];
}

Range Addresses::next_write() {
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  const Range shape = draw_shape(Kind::kWrite, dice_);
  while (true) {
    const double choice = dice_.fraction();
    uint64_t offset = any_block(dice_());
    if (choice < kWritesToHotBlocks) {
      offset = any_block(derive(~seed_, dice_.skewed(kHotBlocks)));
    } else if (choice < kWritesToHotBlocks + kWritesOverImage) {
      offset = round_down(boot[dice_.below(boot.size())].offset, kBlockBytes);
    }
    const Range range = place(shape, offset);
    if (!ledger_.being_written(range)) return range;
  }
}

Range Addresses::next_ageing_write() {
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  while (true) {
    const uint64_t offset =
        dice_.chance(kAgeingOverImage) ? boot[dice_.below(boot.size())].offset : any_block(dice_());
    const Range range{round_down(offset, kBlockBytes), kBlockBytes};
    if (!ledger_.being_written(range)) return range;
  }
}

uint64_t Addresses::any_block(uint64_t draw) const {
  return draw % (ledger_.image().size() / kBlockBytes) * kBlockBytes;
}

Range Addresses::place(Range shape, uint64_t offset) const {
  return {std::min(offset + shape.offset, ledger_.image().size() - shape.length), shape.length};
}

}  // namespace millpond::bench
