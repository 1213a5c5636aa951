#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

namespace millpond::bench {
namespace {

// Each doubling of microseconds is split into 2^kPrecisionBits buckets.
constexpr int kPrecisionBits = 6;

size_t bucket_of(uint64_t microseconds) {
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(microseconds)) - kPrecisionBits - 1);
  return (static_cast<size_t>(shift) << kPrecisionBits) + (microseconds >> shift);
}

}  // namespace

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

Duration Histogram::top_of(size_t bucket) const {
  const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
  const size_t top = ((bucket - (shift << kPrecisionBits) + 1) << shift) - 1;
  return std::min<Duration>(max_, std::chrono::microseconds(top));
}

void to_json(nlohmann::ordered_json& json, const Histogram& histogram) {
  auto buckets = nlohmann::ordered_json::array();
  for (size_t i = 0; i < histogram.buckets_.size(); ++i) {
    if (histogram.buckets_[i] == 0) continue;
    buckets.push_back({histogram.top_of(i) / 1us, histogram.buckets_[i]});
  }
  json = {{"count", histogram.count()},
          {"p50_ms", in_ms(histogram.quantile(0.5))},
          {"p99_ms", in_ms(histogram.quantile(0.99))},
          {"p999_ms", in_ms(histogram.quantile(0.999))},
          {"max_ms", in_ms(histogram.max())},
          {"buckets_us", std::move(buckets)}};
}

void from_json(const nlohmann::ordered_json& json, Histogram& histogram) {
  histogram = {};
  for (const auto& bucket : json.at("buckets_us")) {
    histogram.record(std::chrono::microseconds(bucket.at(0).get<int64_t>()), bucket.at(1));
  }
}

}  // namespace millpond::bench
