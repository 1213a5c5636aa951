// Finding the copies that restored metadata does not know of.
//
// A group may have moved since the backup, to nodes that its record does not name. So after each
// leap every node is compared with the records once, whenever it is first heard, and becomes a
// member of each group that it has a part of. Repair then merges the members' copies, and the
// group goes back to its usual size. Until a node has been compared it drops no group.
#pragma once

#include <functional>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

// Runs until cancelled, and acts while `is_mine`.
Task<> gather_orphans(meta::Client meta, const Roster& roster, const Liveness& liveness,
                      std::function<bool()> is_mine);

// The group with its usual number of members, if that many are up and whole, each in a failure
// domain of its own. The last to have been added stay, since the copies were last put there.
std::optional<pb::Group> trimmed(const pb::Group& group, const Roster::Records& records,
                                 const std::function<bool(const BootId&)>& is_up);

}  // namespace millpond::manager
