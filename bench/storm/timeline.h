// The latencies of the requests that finished in each second. One thread records, and any may look.
#pragma once

#include <mutex>
#include <vector>

#include "storm/histogram.h"
#include "storm/workload.h"

namespace millpond::bench {

inline Histogram& select(Latencies& latencies, Kind kind) {
  if (kind == Kind::kRead) return latencies.reads;
  return kind == Kind::kWrite ? latencies.writes : latencies.others;
}

class Timeline {
 public:
  void record(Duration since_start, Kind kind, Duration latency) {
    const std::scoped_lock lock(mutex_);
    const auto second = static_cast<size_t>(since_start / 1s);
    if (second >= seconds_.size()) seconds_.resize(second + 1);
    select(seconds_[second], kind).record(latency);
  }

  size_t seconds() const {
    const std::scoped_lock lock(mutex_);
    return seconds_.size();
  }

  Latencies at(size_t second) const {
    const std::scoped_lock lock(mutex_);
    return second < seconds_.size() ? seconds_[second] : Latencies{};
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Latencies> seconds_;
};

}  // namespace millpond::bench
