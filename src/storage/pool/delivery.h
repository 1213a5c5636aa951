// Getting one segment onto the nodes of its group: by reference to those that have logged its
// blocks, and by value to the rest. Private to src/storage/pool.
#pragma once

#include <functional>

#include "storage/pool/origin.h"

namespace millpond::pool {

using SharedBlocks = std::shared_ptr<const std::vector<Block>>;
// Whether to give up a node whose copy is taking far longer than another did.
using MayLeave = std::function<bool(NodeId)>;

// Whether every copy is durable. `origin` may be null. Throws kDamaged if a block no longer matches
// its checksum.
Task<bool> deliver_copies(Peers& peers, Nodes nodes, Transfer transfer, SharedBlocks blocks,
                          const Origin* origin, MayLeave may_leave);

}  // namespace millpond::pool
