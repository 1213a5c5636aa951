// A host's share of the cluster's budget for recovery that no client waits for: changes of epoch,
// and the destages that give records their copies again.
//
// When a rack dies, every disk of the site wants those at once. They would fill the managers'
// queues for seconds, each holding its disk's lock, just when the rack's own disks must be taken
// over.
#pragma once

#include <functional>
#include <list>

#include "protocol/cluster/directory.h"
#include "runtime/io/env.h"

namespace millpond::disk {

class RecoveryTurns {
 public:
  // Lost copies go first.
  enum class Need : uint8_t { kLostCopy, kOther };

  // It counts until it is destroyed, but not for long: a disk that is stuck holds up no other.
  using Turn = std::shared_ptr<void>;

  RecoveryTurns(Env& env, const cluster::Directory& directory) : env_(env), directory_(directory) {}

  // Goes beyond the budget once `cannot_wait`, which it asks every so often.
  Task<Turn> take(Need need, std::function<bool()> cannot_wait);

 private:
  bool has_room_for(Need need) const;

  Env& env_;
  const cluster::Directory& directory_;
  std::list<Time> taken_;  // oldest first
  size_t lost_copies_waiting_ = 0;
  Condition freed_;
};

}  // namespace millpond::disk
