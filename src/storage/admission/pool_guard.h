// Keeps a host from acknowledging writes that the pool could not hold. Each loop has its own.
//
// The cluster's view says how much the pool has left once every log is destaged, but it says so
// late. So each host lets through no more than its part of that slack until the view has had time
// to show it. Writes therefore slow down as the pool fills, and all hosts together cannot
// overshoot. Past the line at which writes stop lies a reserve, which zeroings share likewise.
//
// In the last eighth of the pool, data is also paced. Otherwise guests would use up that part at
// once, and then all wait for the view, or for the cleaner's next round.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <optional>
#include <set>

#include "protocol/cluster/directory.h"
#include "runtime/base/mutex.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"
#include "storage/admission/room.h"

namespace millpond::admission {

// What all the guards of a host have let through, and the view may not show yet. For any thread.
class Unseen {
  friend class PoolGuard;

  struct Taken {
    Time until;
    uint64_t bytes = 0;
  };

  std::atomic<uint64_t> bytes_ = 0;              // taken, or pledged
  std::atomic<Time> paced_until_ = Time::min();  // before which no more data is let through
  Mutex mutex_;                                  // guards the rest
  std::deque<Taken> taken_;                      // oldest first
  std::optional<uint64_t> overdraft_;  // left for map entries, while the line for kHiding is passed
};

inline Error pool_is_full() {
  return {Code::kNoSpace, "the pool is full: remove disks or snapshots, or add a node"};
}

class PoolGuard {
 public:
  PoolGuard(Env& env, cluster::Directory& directory, Unseen& unseen)
      : env_(env), directory_(directory), unseen_(unseen) {}

  // Whether it would need no waiting.
  bool has_room(Need need);
  bool try_take(uint64_t pool_bytes, Need need);
  // Callers of one need are served in order. Throws kNoSpace once the pool has been full for it for
  // a few seconds, or for a few minutes if the cleaner should be making some.
  Task<> take(uint64_t pool_bytes, Need need);
  // Whether no write would be let through, and whether it would be refused at once, too.
  bool is_closed(Need need = Need::kData);
  bool refuses(Need need = Need::kData);
  // Takes all of this for data, or none, and keeps it counted until it is redeemed.
  bool try_pledge(uint64_t pool_bytes);
  void redeem(uint64_t pool_bytes);
  // Whether the logs' debt takes most of the room that is left, so that disks should destage soon.
  bool wants_destage();
  // The directory's view, with the figures that the nodes gave when they were `asked`.
  void note_poll(const pb::ClusterView& view, Time asked);

 private:
  struct Line {
    uint64_t allowance = 0;  // for what the view may not show yet
    Time full_since = kNever;
    Semaphore queue;
  };

  void look();
  bool is_within(const Line& line);
  bool is_early(Need need) const;
  void count(uint64_t pool_bytes);
  void pace(uint64_t pool_bytes, Need need);

  Env& env_;
  cluster::Directory& directory_;
  Time look_again_ = Time::min();
  std::optional<Room> polled_;  // since the directory was last confirmed
  Time polled_at_ = Time::min();
  std::set<NodeId> awaited_;
  Time returned_at_ = Time::min();  // the last of those
  bool wants_destage_ = false;
  double scarcity_ = 0;  // from 0, with an eighth of the pool left, to 1 with none
  std::array<Line, std::to_underlying(Need::kNone)> lines_;
  Unseen& unseen_;
};

}  // namespace millpond::admission
