#include "runtime/base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace millpond {
namespace {

// Each doubling of microseconds is split into 2^kPrecisionBits buckets.
constexpr int kPrecisionBits = 6;

size_t bucket_of(uint64_t microseconds) {
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(microseconds)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (microseconds >> shift);
}

Duration limit_of(size_t bucket) {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  return std::chrono::microseconds(((bucket - (shift << kPrecisionBits) + 1) << shift) - 1);
}

}  // namespace

Histogram::Histogram(std::vector<uint64_t> counts) : buckets_(std::move(counts)) {
  while (!buckets_.empty() && buckets_.back() == 0) buckets_.pop_back();
  if (buckets_.empty()) return;
  count_ = std::reduce(buckets_.begin(), buckets_.end());
  max_ = limit_of(buckets_.size() - 1);
}

void Histogram::record(Duration latency, uint64_t times) {
  const auto rounded = std::chrono::ceil<std::chrono::microseconds>(std::max(latency, 0ns));
  const size_t bucket = bucket_of(rounded.count());
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += times;
  count_ += times;
  max_ = std::max<Duration>(max_, rounded);
}

Histogram& Histogram::operator+=(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
  return *this;
}

Duration Histogram::quantile(double share) const {
  const auto rank = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen > 0 && seen >= rank) return top_of(bucket);
  }
  return max_;
}

uint64_t Histogram::count_up_to(Duration limit) const {
  const size_t end = std::min(buckets_.size(), bucket_of(limit / 1us + 1));
  const std::span<const uint64_t> below = counts().first(end);
  return std::reduce(below.begin(), below.end());
}

Duration Histogram::top_of(size_t bucket) const { return std::min(max_, limit_of(bucket)); }

}  // namespace millpond
