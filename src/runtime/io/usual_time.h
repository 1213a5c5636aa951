// How long some recurring work takes, for rests and patience that are multiples of that.
#pragma once

#include <algorithm>

#include "runtime/io/scheduler.h"

namespace millpond {

// A turn that waited for a fault to end says little about the next. So the estimate falls at once,
// but only doubles with each turn that is slower.
class UsualTime {
 public:
  // A turn of up to `step` is always believed.
  explicit constexpr UsualTime(Duration step = 100ms) : step_(step) {}

  // Returns the new estimate.
  Duration after(Duration took) { return usual_ = std::min(took, 2 * usual_ + step_); }
  Duration get() const { return usual_; }

 private:
  Duration step_;
  Duration usual_{};
};

}  // namespace millpond
