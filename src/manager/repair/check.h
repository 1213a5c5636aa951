// The pool's half of `millpond check`.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "protocol/pool/blocks.h"
#include "runtime/rpc/network.h"
#include "storage/cleaner/cleaner.h"

namespace millpond::repair {

// The nodes that had no room for a segment that a partner holds.
struct Lack {
  GroupId group = 0;
  std::map<NodeId, std::string> nodes;  // with their names
};

// How far a node has come. It goes through its groups in the order of their ids.
struct Place {
  GroupId group = 0;
  pool::SegmentId segment = {};
};

struct CheckReport {
  uint64_t checked_bytes = 0;              // counting every copy
  uint64_t mended_segments = 0;            // copies that were missing or damaged, and are now whole
  std::vector<std::string> problems = {};  // what is still wrong
  // They have bad or lost blocks that are beyond mending. That is a problem only if somebody reads
  // those: garbage may be down to one copy, or none.
  std::set<pool::SegmentId> damaged = {};
  std::map<pool::SegmentId, Lack> uncopied = {};  // likewise

  // With the two counts, these are all that another manager needs to go on.
  std::map<NodeId, Place> places = {};
  std::set<GroupId> faulty_groups = {};  // in which any of the above was found
};

// Has every node read all its copies and mend them from its partners. `report` grows as the check
// goes on, so it also serves as progress. If it comes with places, the check goes on from those,
// and reads the faulty groups again.
Task<> check_copies(rpc::Network& network, cluster::Directory& directory, CheckReport& report);

// What is wrong with an uncopied segment that has turned out to be committed. Empty if it was only
// on its way, and has arrived.
Task<std::string> fault_of(rpc::Network& network, cluster::Directory& directory,
                           pool::SegmentId segment, Lack lack);

// The damaged and the uncopied segments, for the maps to judge.
cleaner::Suspects suspects_of(rpc::Network& network, cluster::Directory& directory,
                              meta::Client meta, const CheckReport& report);

// Gives new, empty nodes to each group whose nodes have all been wiped or removed. Call it only on
// finding that no map names a segment that is missing.
Task<> reuse_lost_groups(pb::ClusterView view, meta::Client meta);

}  // namespace millpond::repair
