// Keeps a host from acknowledging writes that the pool could not hold. Owned by the host's thread.
//
// The cluster's view says how much the pool has left once every log is destaged, but it says so
// late. So each host lets through no more than its part of that slack until the view has had time
// to show it. Writes therefore slow down as the pool fills, and all hosts together cannot
// overshoot.
#pragma once

#include <deque>
#include <optional>

#include "protocol/cluster/directory.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::admission {

// How many more bytes guests may write before they are refused; zero or less once they are.
// Nothing while too few nodes are up to tell.
std::optional<int64_t> pool_slack(const pb::ClusterView& view);

class PoolGuard {
 public:
  PoolGuard(Env& env, cluster::Directory& directory) : env_(env), directory_(directory) {}

  // Takes the room if that needs no waiting.
  bool try_take(uint64_t pool_bytes);
  // Takes the room even if there is none.
  void overdraw(uint64_t pool_bytes);
  // Whether what has been overdrawn since the pool became full still fits in its margin.
  bool can_overdraw();
  // Callers are served in order. Throws kNoSpace once the pool has been full for a few seconds.
  Task<> take(uint64_t pool_bytes);

 private:
  struct Taken {
    Time until;
    uint64_t bytes = 0;
  };

  void look(Time now);
  void count(Time now, uint64_t pool_bytes);
  bool take_now(uint64_t pool_bytes);

  Env& env_;
  cluster::Directory& directory_;
  Time look_again_ = Time::min();
  uint64_t allowance_ = 0;  // for what the view may not show yet
  Time full_since_ = kNever;
  uint64_t overdrawn_ = 0;  // since then
  uint64_t overdraft_limit_ = UINT64_MAX;
  std::deque<Taken> unseen_;  // oldest first
  uint64_t unseen_bytes_ = 0;
  Semaphore queue_;
};

}  // namespace millpond::admission
