// Which group a new segment goes to.
#pragma once

#include "storage/pool/group_records.h"
#include "storage/pool/peers.h"

namespace millpond::pool {

// A group's record at one revision.
struct Placement {
  GroupId group = 0;
  uint32_t version = 0;
  Revision revision = 0;
  Nodes nodes;
  bool doubtful = false;  // one of its nodes has just failed a write, but there is no better group
};

// Gives `preferred` if that is open, healthy, quick, has room and is not passed over. Otherwise
// draws such a group, so that each node takes writes in proportion to its room, and fewer while it
// is slower than the others. Gives nothing if no open group has all its nodes up, and throws
// kNoSpace if those that do are full.
std::optional<Placement> choose_group(Peers& peers, const GroupRecords& groups, GroupId preferred,
                                      uint64_t bytes, Purpose purpose);

// Likewise, of the groups for images that are healthy and have a third member and ample room.
std::optional<Placement> choose_image_group(Peers& peers, const GroupRecords& groups,
                                            GroupId preferred, uint64_t bytes);

// Whether some group that `node` is not in is open and healthy, has room, and has been quick.
bool has_quick_group_without(Peers& peers, const GroupRecords& groups, NodeId node, uint64_t bytes,
                             Purpose purpose);

}  // namespace millpond::pool
