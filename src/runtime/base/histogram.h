// Latencies, counted in buckets so that threads and machines can add theirs up without error.
#pragma once

#include <span>
#include <vector>

#include "runtime/base/units.h"

namespace millpond {

class Histogram {
 public:
  Histogram() = default;
  // From another's counts(). Its max() is then as exact as a quantile.
  explicit Histogram(std::vector<uint64_t> counts);

  void record(Duration latency, uint64_t times = 1);
  Histogram& operator+=(const Histogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Never below the true figure, and above it by at most 1/64 and a microsecond. Zero if empty.
  Duration quantile(double share) const;
  // Leaves out the bucket that straddles `limit`, if one does.
  uint64_t count_up_to(Duration limit) const;

  std::span<const uint64_t> counts() const { return buckets_; }
  Duration top_of(size_t bucket) const;

 private:
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace millpond
