// A host's share of the cluster's budget for recovery that no client waits for: changes of epoch,
// and the destages that give records their copies again.
//
// When a rack dies, every disk of the site wants those at once. They would fill the managers'
// queues for seconds, each holding its disk's lock, just when the rack's own disks must be taken
// over. And the destages would fill the links of the nodes that are left. So a host that is taking
// lost disks over gives no turn at all, for some seconds.
#pragma once

#include <array>
#include <functional>
#include <list>

#include "protocol/cluster/directory.h"
#include "runtime/io/env.h"

namespace millpond::disk {

class RecoveryTurns {
 public:
  // In the order in which they are served.
  enum class Need : uint8_t {
    kLostCopy,  // a new epoch for a disk whose records have lost one
    kOther,     // any other new epoch
    kEnd,       // of the epoch before
    kDestage,
  };

  // It counts until it is destroyed, but not for long: a disk that is stuck holds up no other.
  using Turn = std::shared_ptr<void>;

  RecoveryTurns(Env& env, const cluster::Directory& directory) : env_(env), directory_(directory) {}

  // Goes beyond the budget once `cannot_wait`, which it asks every so often.
  Task<Turn> take(Need need, std::function<bool()> cannot_wait);
  // Likewise, for a destage that yields to guests. One disk at a time asks `hurts`, and only once
  // the destage before it can have shown what it does.
  Task<Turn> take_if_harmless(std::function<Task<bool>()> hurts, std::function<bool()> cannot_wait);

  // For the takeover of a lost host's disk. Like a turn, it counts only for so long.
  Turn go_first();
  // How long records may stay short of a copy for the sake of a lost disk's client.
  Duration longest_pause() const;

 private:
  bool has_room_for(Need need) const;
  bool yields(Time asked) const;
  Turn enter(std::list<Time>& list);

  Env& env_;
  const cluster::Directory& directory_;
  std::list<Time> taken_;      // oldest first
  std::list<Time> takeovers_;  // likewise
  std::array<size_t, std::to_underlying(Need::kDestage) + 1> waiting_{};
  Condition freed_;
  Time next_question_ = Time::min();
};

}  // namespace millpond::disk
