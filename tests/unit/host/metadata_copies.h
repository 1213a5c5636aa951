// For tests that stall the pools, and meanwhile open or take over a disk, or commit anything else
// that the nodes' copy of the metadata must have first.
#pragma once

#include "node/pool/format.h"
#include "sim/cluster/cluster.h"

namespace millpond::host {

// No delay of their pools' writes holds up that copy.
inline void spare_metadata_copies(const std::array<sim::Member*, 3>& nodes) {
  for (const sim::Member* node : nodes)
    node->pool().prompt_from = poolstore::kFirstIndexBlock * kBlockBytes;
}

}  // namespace millpond::host
