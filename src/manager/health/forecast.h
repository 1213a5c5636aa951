// What the pool holds, and when it will be full. The history is in the metadata, so every manager
// tells the same, whenever it started.
#pragma once

#include "manager/commands/context.h"
#include "runtime/io/sync.h"
#include "runtime/io/usual_time.h"

namespace millpond::manager {

class Forecast {
 public:
  struct Basis {
    cleaner::Contents contents;
    std::optional<double> growth;  // in bytes a day
    uint64_t recent_peak = 0;
  };

  explicit Forecast(Context& context) : context_(context) {}

  // Nothing until the pool has been listed.
  Task<std::optional<Basis>> read();
  // Records each day's peak while this manager `leads`. Never returns.
  Task<> keep_history(std::function<bool()> leads);

 private:
  // A count is kept for long enough that counting takes a hundredth of the time at most.
  Task<std::optional<cleaner::Contents>> contents();
  Task<> record_peak();
  int64_t today() const;

  Context& context_;
  std::optional<cleaner::Contents> contents_;
  Semaphore counting_;
  UsualTime count_time_;
  Time good_until_ = Time::min();
};

// After the status has its `writable_bytes`.
void judge_capacity(pb::ClusterStatus& status, const pb::ClusterView& view,
                    const Forecast::Basis& basis);

}  // namespace millpond::manager
