// Many short reads with one request to one node.
#pragma once

#include "storage/pool/peers.h"

namespace millpond::pool {

// The blocks of up to kMostStepsAtOnce steps, in order and checked. One that the node lacks or has
// damaged is empty. The rest are slices of one buffer. Throws if the node is slow to answer.
Task<SealedBlocks> read_steps(Peers& peers, NodeId node, std::span<const Step> steps);

}  // namespace millpond::pool
