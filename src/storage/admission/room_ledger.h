// A host's ledger of the pool's room. A record gets its number only together with the most room
// that it can need. Each loop has its own, and all write in the same books.
//
// The cluster's view says how much is left once every log is destaged, but it says so late. So each
// host takes no more than its part of that slack until the view has had time to show it, and all
// hosts together cannot overshoot. That time runs from when the logs have the record, however long
// it takes to reach them. Past the line for writes lies a reserve, which zeroings share likewise.
//
// Nobody should meet that line in a pool that has garbage to collect. So the ledger sets a speed at
// which the room lasts, and grants it as a share in the Credits, as a log does. The busiest disks
// then slow down, and a quiet one does not wait.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <optional>
#include <set>

#include "protocol/cluster/directory.h"
#include "runtime/base/mutex.h"
#include "runtime/io/task_group.h"
#include "storage/admission/credits.h"
#include "storage/admission/room.h"

namespace millpond::admission {

// For any thread.
class RoomBooks {
  friend class RoomLedger;

  struct Entry {
    Time until;
    uint64_t bytes = 0;
  };

  std::atomic<uint64_t> unseen_ = 0;   // taken or pledged, and perhaps not in the view yet
  std::atomic<uint64_t> fresh_ = 0;    // taken for data since the share was steered
  Mutex mutex_;                        // guards the rest
  std::deque<Entry> entries_;          // what has been redeemed of `unseen_`, oldest first
  std::optional<uint64_t> overdraft_;  // left for map entries, while the line for kHiding is passed
  uint64_t advance_ = 0;               // left for quiet disks, beyond the allowance

  double share_ = 0;     // zero while none is needed
  uint64_t weight_ = 0;  // of the disks on all the loops that grant it
  Time steered_at_ = Time::min();
  Time waited_at_ = Time::min();  // for that share, by any disk
  // Lately: the room that data has taken, and the credits that each unit of weight was offered.
  double taken_ = 0;
  double offered_ = 0;
};

inline Error pool_is_full() {
  return {Code::kNoSpace, "the pool is full: remove disks or snapshots, or add a node"};
}

class RoomLedger {
 public:
  RoomLedger(Env& env, cluster::Directory& directory, Credits& credits, RoomBooks& books)
      : env_(env), directory_(directory), credits_(credits), books_(books), tasks_(env) {}

  bool has_room(Need need);
  // What is taken stays counted until it is redeemed.
  bool try_take(uint64_t pool_bytes, Need need, bool is_quiet = false);
  // Until there is some. Throws kNoSpace if it `refuses`.
  Task<> await_room(Need need);
  // Takes all of this for data, or none.
  bool try_pledge(uint64_t pool_bytes);
  // The nodes have what was to fill so much, or will not be sent it any more.
  void redeem(uint64_t pool_bytes);

  // Whether no write would be let through.
  bool is_closed();
  // Whether a request is to wait no longer. That takes a pool at its limit in which nothing has
  // been freed for a few seconds, or for a few minutes if the cleaner owes the request its room.
  bool refuses(Need need = Need::kData);
  // Whether the logs' debt takes most of the room that is left, so that disks should destage soon.
  bool wants_destage();
  // A tail this long keeps too much garbage from the cleaner, and is to be destaged at once.
  uint64_t long_tail_bytes() const { return long_tail_bytes_; }
  // The directory's view, with the figures that the nodes gave when they were `asked`.
  void note_poll(const pb::ClusterView& view, Time asked);

 private:
  struct Line {
    uint64_t allowance = 0;  // for what the view may not show yet
    Time full_since = kNever;
    int64_t most_slack = 0;  // since then
  };

  Line& line(Need need) { return lines_.at(std::to_underlying(need)); }
  void look();
  void read_view();
  void enter(uint64_t pool_bytes, Need need);
  void steer();
  Task<> keep_steering();

  Env& env_;
  cluster::Directory& directory_;
  Credits& credits_;
  RoomBooks& books_;
  Time look_again_ = Time::min();
  std::optional<Room> polled_;  // since the directory was last confirmed
  Time polled_at_ = Time::min();
  std::set<NodeId> awaited_;
  Time returned_at_ = Time::min();  // the last of those
  Time waited_at_line_ = Time::min();
  bool wants_destage_ = false;
  uint64_t long_tail_bytes_ = UINT64_MAX;
  double scarcity_ = 0;          // from 0, with an eighth of the pool left, to 1 with none
  uint64_t budget_ = 0;          // of fresh bytes, past which the share is steered at once
  uint64_t counted_weight_ = 0;  // in the books
  bool is_granting_ = false;
  bool may_advance_ = false;
  std::array<Line, std::to_underlying(Need::kNone)> lines_;
  TaskGroup tasks_;
};

}  // namespace millpond::admission
