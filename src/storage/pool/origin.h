// Where the blocks of a destage were logged, and the group that would need them least.
#pragma once

#include "protocol/pool/reference.h"
#include "storage/pool/peers.h"

namespace millpond::pool {

struct Origin {
  DiskId disk = 0;
  Nodes logs;                         // those that most of its records went to
  std::vector<LoggedRecord> records;  // by Block::record
  bool stays = false;                 // its segments should go to a group of those nodes
};

// A group of just these nodes, or zero: if there is none, if one takes no references for now, or if
// one is so much fuller than the rest that new data should go elsewhere.
GroupId group_at(Peers& peers, const Nodes& logs);

}  // namespace millpond::pool
