// How long a segment takes to get into one node's pool, as one thread finds it.
#pragma once

#include <algorithm>
#include <cmath>

#include "runtime/io/scheduler.h"

namespace millpond::pool {

class WriteQueue {
 public:
  // One segment, from when it is placed until this is destroyed.
  class Entry {
   public:
    Entry(WriteQueue& queue, const Scheduler& clock, uint64_t blocks)
        : queue_(queue), clock_(clock), blocks_(blocks), began_(clock.now()) {
      if (queue_.blocks_ == 0) queue_.progress_ = began_;
      queue_.blocks_ += blocks;
    }
    Entry(const Entry&) = delete;
    ~Entry() { queue_.end(clock_.now(), blocks_, began_); }

   private:
    WriteQueue& queue_;
    const Scheduler& clock_;
    uint64_t blocks_;
    Time began_;
  };

  // Sent, and not yet answered.
  uint64_t blocks() const { return blocks_; }
  Duration expected(Time now) const {
    return std::max(remembered(now), blocks_ == 0 ? 0ns : now - progress_);
  }

 private:
  void end(Time now, uint64_t blocks, Time began) {
    const Duration took = now - began;
    usual_ = remembered(now);
    usual_ += (took - usual_) / (took > usual_ ? 2 : 4);
    blocks_ -= blocks;
    progress_ = ended_ = now;
  }
  // It fades, so that a node which was slow is tried again.
  Duration remembered(Time now) const {
    constexpr Duration kHalfLife = 5s;
    return from_seconds(in_seconds(usual_) *
                        std::exp2(-in_seconds(now - ended_) / in_seconds(kHalfLife)));
  }

  uint64_t blocks_ = 0;
  Duration usual_{};
  Time ended_;
  Time progress_;
};

}  // namespace millpond::pool
