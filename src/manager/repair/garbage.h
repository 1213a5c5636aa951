// Whether damage matters, by the word of the maps.
#pragma once

#include <set>

#include "protocol/meta/client.h"
#include "storage/pool/peers.h"

namespace millpond::repair {

// Whether `nodes` between them give every block of `segments` that a map names. False if that
// cannot be told. The group must be closed, so that no more of its segments can be committed.
Task<bool> lack_only_garbage(pool::Peers& peers, meta::Client meta, GroupId group,
                             pool::Nodes nodes, std::set<pool::SegmentId> segments);

}  // namespace millpond::repair
