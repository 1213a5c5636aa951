// How much guests may store: what the other failure domains could hold, with all its copies, if any
// one were lost. Where they are too few for that, or too full, it is one machine that is reckoned
// with. The rest of the pool is kept back for that rebuild. See admission::Room.
//
// The limit is in the cluster's record, so a node's absence does not move it. It follows the nodes,
// but falls only if that leaves the pool far from full: an upgrade, a drain or a loss takes no room
// that guests are about to use.
#pragma once

#include <functional>

#include "manager/membership/overview.h"

namespace millpond::manager {

// A ClusterView.stored_bytes.
uint64_t stored_bytes(const Roster::Records& records, const Liveness& liveness);

// Runs until cancelled, and acts while `is_mine`. Unless `keeps_room`, it lifts the limit.
Task<> keep_pool_limit(meta::Client meta, Overview& overview, bool keeps_room,
                       std::function<bool()> is_mine);

}  // namespace millpond::manager
