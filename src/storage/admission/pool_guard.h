// Keeps a host from acknowledging writes that the pool could not hold. Owned by the host's thread.
//
// The cluster's view says how much the pool has left once every log is destaged, but it says so
// late. So each host lets through no more than its part of that slack until the view has had time
// to show it. Writes therefore slow down as the pool fills, and all hosts together cannot
// overshoot. Past the line at which writes stop lies a reserve, which zeroings share likewise.
//
// What the logs owe the pool is only an upper bound: a block counts each time that it is written,
// a sector counts as a block, and a batch counts twice until it is committed. So a large debt is
// first paid, and is no reason to refuse a write.
#pragma once

#include <array>
#include <deque>
#include <optional>

#include "protocol/cluster/directory.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::admission {

// What a record will do to the pool. Each may fill it further than the one before.
enum class Need : uint8_t {
  kData,
  kHiding,    // a zeroing of what snapshots share: it takes room for good, and may use half the
              // reserve
  kPatching,  // of a part of the disk's own block: the cleaner gets its room back. It may use all
  kNone,      // it frees more than it takes, or takes next to nothing for its length
};

// How many more bytes may be admitted for `need`, which is not kNone; zero or less once none may.
// Nothing while too few nodes are up to tell.
std::optional<int64_t> pool_slack(const pb::ClusterView& view, Need need = Need::kData);
// Whether there is no slack, and not merely for the logs' debt.
bool is_full(const pb::ClusterView& view, Need need = Need::kData);

class PoolGuard {
 public:
  PoolGuard(Env& env, cluster::Directory& directory) : env_(env), directory_(directory) {}

  // Whether it would need no waiting.
  bool has_room(Need need);
  bool try_take(uint64_t pool_bytes, Need need);
  // Callers of one need are served in order. Throws kNoSpace once the pool has been full for it for
  // a few seconds, or for a few minutes if the cleaner should be making some.
  Task<> take(uint64_t pool_bytes, Need need);
  // Whether the logs' debt takes most of the room that is left, so that disks should destage soon.
  bool wants_destage();

 private:
  struct Taken {
    Time until;
    uint64_t bytes = 0;
  };

  struct Line {
    uint64_t allowance = 0;  // for what the view may not show yet
    Time full_since = kNever;
    Semaphore queue;
  };

  void look();
  bool is_within(const Line& line);
  void count(uint64_t pool_bytes);

  Env& env_;
  cluster::Directory& directory_;
  Time look_again_ = Time::min();
  bool wants_destage_ = false;
  std::optional<uint64_t> overdraft_;  // left for map entries, while the line for kHiding is passed
  std::array<Line, std::to_underlying(Need::kNone)> lines_;
  std::deque<Taken> unseen_;  // oldest first
  uint64_t unseen_bytes_ = 0;
};

}  // namespace millpond::admission
