// Latencies, counted in buckets so that threads and machines can add theirs up without error.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "base/units.h"

namespace millpond::bench {

class Histogram {
 public:
  void record(Duration latency, uint64_t times = 1);
  Histogram& operator+=(const Histogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Never below the true figure, and above it by at most 1/64 and a microsecond. Zero if empty.
  Duration quantile(double share) const;

  friend void to_json(nlohmann::ordered_json& json, const Histogram& histogram);
  friend void from_json(const nlohmann::ordered_json& json, Histogram& histogram);

 private:
  Duration top_of(size_t bucket) const;

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration max_{};
};

inline double in_ms(Duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}
inline double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// The two kinds of request, side by side.
struct Latencies {
  Histogram writes;
  Histogram reads;

  Latencies& operator+=(const Latencies& other) {
    writes += other.writes;
    reads += other.reads;
    return *this;
  }
};

}  // namespace millpond::bench
