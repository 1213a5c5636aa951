// Bringing one group's nodes up to date, and recording that they are. This is where the safety of
// repair lies: it trusts only records that it has read itself, and what nodes say of their boots.
#pragma once

#include "protocol/meta/client.h"
#include "storage/pool/peers.h"

namespace millpond::repair {

// Has the group's joining nodes, and its members that have restarted, copy what they lack. Then, if
// the record is unchanged, makes them its verified members and reopens it. Throws if that cannot be
// done now; what has been copied is not copied again. With no such nodes, it has the members copy
// from the unheard nodes that are back.
Task<> resync(pool::Peers& peers, meta::Client meta, GroupId id);

// For a node without which the group is called whole, though it may have segments that no member
// has. It keeps its copy until the members have been compared with it.
void note_unheard(pb::Group& group, NodeId node);

// Raises the version, which fails every commit of a segment that was written under the old one.
// Gives the new revision, or nothing if the record is no longer at `revision`.
Task<std::optional<Revision>> change_group(meta::Client meta, pb::Group& record, Revision revision);

// One call of pool::kCatchUp, which also moves `request` on to where it stopped.
Task<pb::CatchUpReply> catch_up_some(pool::Peers& peers, pb::CatchUpRequest& request);

}  // namespace millpond::repair
