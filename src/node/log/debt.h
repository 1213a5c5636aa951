// How much room a log's records will need in the pool. Belongs to the log's thread.
//
// The pool's reports are not in step with the log's, so a debt is reported for a while after it is
// paid: what has moved from the log to the pool must never be missing from both.
#pragma once

#include <deque>

#include "node/log/index.h"

namespace millpond::logstore {

class Debt {
 public:
  Debt(const Space& space, const Index& index) : space_(space), index_(index) {}

  // The most that this call and the recent ones have found.
  uint64_t bytes_to_report(Time now);

 private:
  const Space& space_;
  const Index& index_;
  std::deque<std::pair<Time, uint64_t>> found_;  // highest and oldest first
};

}  // namespace millpond::logstore
