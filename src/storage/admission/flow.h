// How fast a node's log is taking small records. The log's thread counts them, and the pool's reads
// the count, to know when guests are waiting on the device that the two may share.
#pragma once

#include <atomic>
#include <cmath>
#include <memory>

#include "runtime/base/units.h"

namespace millpond::admission {

// Copies share the count, and may be on different threads.
class ByteCount {
 public:
  void add(uint64_t bytes) const { total_->fetch_add(bytes, std::memory_order_relaxed); }
  uint64_t total() const { return total_->load(std::memory_order_relaxed); }

 private:
  std::shared_ptr<std::atomic<uint64_t>> total_ = std::make_shared<std::atomic<uint64_t>>();
};

// The speed at which a total has grown over about the last second. For one thread.
class Flow {
 public:
  explicit Flow(Time now) : sampled_(now) {}

  // In bytes a second. Growth counts as spread evenly since the last call.
  double sample(Time now, uint64_t total) {
    const double seconds = in_seconds(now - sampled_);
    if (seconds <= 0) return speed_;
    speed_ -= (static_cast<double>(total - total_) / seconds - speed_) * std::expm1(-seconds);
    sampled_ = now;
    total_ = total;
    return speed_;
  }

 private:
  Time sampled_;
  uint64_t total_ = 0;
  double speed_ = 0;
};

}  // namespace millpond::admission
