#include "storm/workload.h"

#include <algorithm>
#include <numeric>

namespace millpond::bench {
namespace {

constexpr double kMeanBurst = 4;
constexpr double kMeanGapSeconds = 100e-6;  // within a burst

// The other reads follow the desktop's boot order.
constexpr double kReadsOfOwnWrites = 0.15;
constexpr double kReadsOutOfOrder = 0.05;
constexpr double kBootReadsSkipped = 0.10;

// The other writes fall anywhere on the disk.
constexpr double kWritesToHotBlocks = 0.45;
constexpr double kWritesOverImage = 0.15;
constexpr uint64_t kHotBlocks = 65536;
constexpr double kAgeingOverImage = 0.02;

// Steps of this length, from anywhere, reach each of `count` places once.
size_t draw_stride(size_t count, Rng rng) {
  while (true) {
    const size_t stride = 1 + rng.below(count);
    if (std::gcd(stride, count) == 1) return stride;
  }
}

}  // namespace

// The mean is 1, and the busiest fifth issue 48% of the requests.
double activity_at(double rank) { return 0.4 + 3 * std::pow(rank, 4); }

Arrivals::Arrivals(uint64_t seed, double activity, const Mix& mix)
    : rng_(seed),
      share_of_writes_(kWritesPerSecond / (kWritesPerSecond + mix.reads_per_second)),
      mean_pause_seconds_(kMeanBurst / (activity * (kWritesPerSecond + mix.reads_per_second)) -
                          (kMeanBurst - 1) * kMeanGapSeconds) {}

Arrivals::Arrival Arrivals::next() {
  if (last_.ends_burst) last_.kind = rng_.chance(share_of_writes_) ? Kind::kWrite : Kind::kRead;
  last_.due +=
      from_seconds(rng_.exponential(last_.ends_burst ? mean_pause_seconds_ : kMeanGapSeconds));
  last_.ends_burst = rng_.chance(1 / kMeanBurst);
  return last_;
}

Addresses::Addresses(uint64_t seed, const Ledger& ledger, const Mix& mix)
    : seed_(seed), rng_(seed), ledger_(ledger), mix_(mix) {
  if (mix.ordered) return;
  const size_t count = ledger.image().boot_reads().size();
  boot_step_ = rng_.below(count);
  boot_stride_ = draw_stride(count, Rng(rng_()));
}

Range Addresses::next_read() {
  const std::vector<Range>& writes = ledger_.writes();
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  const double choice = rng_.fraction();
  if (choice < kReadsOutOfOrder) return boot[rng_.below(boot.size())];
  if (choice < kReadsOutOfOrder + kReadsOfOwnWrites && !writes.empty()) {
    // Half are recent, and may be in flight. The others are of any age.
    const uint64_t age = rng_.chance(0.5) ? rng_.skewed(writes.size()) : rng_.below(writes.size());
    const uint64_t offset = writes[writes.size() - 1 - age].offset;
    return place(draw_shape(mix_.read_sizes, rng_), round_down(offset, kBlockBytes));
  }
  while (rng_.chance(kBootReadsSkipped)) ++boot_step_;
  return boot[boot_step_++ * boot_stride_ % boot.size()];
}

Range Addresses::next_write() {
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  const Range shape = draw_shape(kWriteSizes, rng_);
  while (true) {
    const double choice = rng_.fraction();
    uint64_t offset = any_block(rng_());
    if (choice < kWritesToHotBlocks) {
      offset = any_block(derive(~seed_, rng_.skewed(kHotBlocks)));
    } else if (choice < kWritesToHotBlocks + kWritesOverImage) {
      offset = round_down(boot[rng_.below(boot.size())].offset, kBlockBytes);
    }
    const Range range = place(shape, offset);
    if (!ledger_.being_written(range)) return range;
  }
}

Range Addresses::next_ageing_write() {
  const std::vector<Range>& boot = ledger_.image().boot_reads();
  while (true) {
    const uint64_t offset =
        rng_.chance(kAgeingOverImage) ? boot[rng_.below(boot.size())].offset : any_block(rng_());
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
