// Lends the cache of blocks whatever memory the rest of the host is not using, while clones boot
// from more than the cache holds. They pass through their image at about the same time, so what the
// first has fetched is soon wanted by the others. For the host's thread.
#pragma once

#include <functional>

#include "runtime/io/sync.h"
#include "storage/pool/extent_cache.h"

namespace millpond::cache {

// How much more memory the process may take now. It is negative if some must go back.
using SpareMemory = std::function<int64_t()>;

class Loan {
 public:
  Loan(Env& env, pool::ExtentCache& cache) : env_(env), cache_(cache) {}

  // By a clone that is booting, of an image that others here use.
  void note_read() { was_read_ = true; }
  void note_miss() {
    if (cache_.is_full()) wanted_.notify_all();
  }
  Task<> run(SpareMemory spare);

 private:
  Env& env_;
  pool::ExtentCache& cache_;
  bool was_read_ = false;
  Condition wanted_;
};

}  // namespace millpond::cache
