// A look at the bucket that serves all who had asked before it began, if it fails too.
#pragma once

#include "runtime/io/sync.h"
#include "runtime/io/task.h"

namespace millpond::offsite {

class SharedLook {
 public:
  explicit SharedLook(Env& env) : env_(env) {}

  // Ends as the last look did, if that began after `asked` and `suffices()`. Else it runs `look()`.
  template <class Look, class Suffices = std::true_type>
  Task<> since(Time asked, Look look, Suffices suffices = {}) {
    const Semaphore::Permit turn = co_await turns_.acquire();
    if (began_ <= asked || (outcome_ && !suffices())) {
      const Time began = env_.now();
      outcome_ = co_await attempt(look());
      began_ = began;
    }
    unwrap(outcome_);
  }

 private:
  Env& env_;
  Semaphore turns_;
  Time began_ = Time::min();
  Result<> outcome_;
};

}  // namespace millpond::offsite
