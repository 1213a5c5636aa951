// What should change about the groups. Pure: it rests on hints, and a wrong plan costs only time.
#pragma once

#include "manager/repair/picture.h"
#include "storage/cleaner/surplus.h"

namespace millpond::repair {

struct Change {
  pb::Group record;   // as it should be, but for its version
  Revision revision;  // of the record that it was computed from
  std::string reason;
};

struct Plan {
  std::vector<pb::Group> new_groups;  // without ids
  std::vector<Change> changes;        // moves that start, or are given up
  std::vector<GroupId> to_resync;     // they have nodes that should catch up now
  bool uneven = false;                // a move would be planned if `rebalance` were set
};

Change give_up_move(pb::Group record, Revision revision, std::string reason);

Plan make_plan(Picture picture, bool rebalance);

// What each node has yet to take of the copies that are lost, as far as they fit.
Promised room_to_rebuild(Picture picture);

// The nodes whose copies are to be rebuilt elsewhere.
std::set<NodeId> lost_in(const Picture& picture);

// What the cleaner should move to other groups: all of those that must move and fit on no node, if
// the pool has room for that. Otherwise, while no copy is missing, what makes groups too large.
cleaner::Surplus surplus_in(Picture picture);

}  // namespace millpond::repair
