// Where the blocks of a destage were logged, and the group that would need them least.
#pragma once

#include "protocol/pool/reference.h"
#include "storage/pool/peers.h"

namespace millpond::pool {

class Trickle;

struct Origin {
  // What one node's log is believed to hold. A wrong belief costs only time.
  struct Log {
    NodeId node = 0;
    std::vector<bool> holds;  // for each of `records`
    uint64_t blocks = 0;      // of the destage's, that those records have
  };

  // Null if that node has logged none of the records.
  const Log* log_of(NodeId node) const;

  DiskId disk = 0;
  std::shared_ptr<const std::vector<LoggedRecord>> records;  // by Source::record
  std::vector<Log> logs;
  bool stays = false;          // its segments should go to nodes that have logged them
  Trickle* trickle = nullptr;  // if they yield to guests
};

// A group to which the fewest blocks would have to be sent. It has no node that is slow, or so much
// fuller than the rest that new data should go elsewhere. Zero if none could take a reference.
GroupId group_at(Peers& peers, const Origin& origin);

}  // namespace millpond::pool
