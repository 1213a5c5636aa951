// Whether a host's guests are busy: a boot has just begun, or they make over 300 reads a second.
// It knows at once, so that nothing is begun in a storm's first moments. For the host's thread.
#pragma once

#include "runtime/io/env.h"

namespace millpond::cache {

class GuestActivity {
 public:
  explicit GuestActivity(Env& env) : env_(env) {}

  void note_boot() {
    busy_at_ = env_.now();
    ++boots_;
  }
  uint64_t boots() const { return boots_; }
  void note_read() {
    if (++reads_ % kLapReads != 0) return;
    const Time now = env_.now();
    if (now < std::exchange(lap_began_, now) + kBusyLap) busy_at_ = now;
  }
  bool is_busy() const { return env_.now() < busy_at_ + kCalm; }

 private:
  static constexpr uint64_t kLapReads = 30;
  static constexpr Duration kBusyLap = 100ms;
  // A host is quiet once it has not been busy for this long.
  static constexpr Duration kCalm = 1s;

  Env& env_;
  uint64_t reads_ = 0;
  uint64_t boots_ = 0;
  Time lap_began_ = Time::min();
  Time busy_at_ = Time::min();
};

}  // namespace millpond::cache
