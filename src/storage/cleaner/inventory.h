// Listing the segments of some layers, by asking every node.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "storage/pool/peers.h"

namespace millpond::cleaner {

// By the layers in segments' names.
struct LayerRange {
  LayerId first = 0;
  LayerId last = UINT64_MAX;
};
using LayerRanges = std::vector<LayerRange>;  // in order, and apart

LayerRanges ranges_of(const std::set<LayerId>& layers);

struct Inventory {
  std::vector<pool::StoredSegment> segments;  // sorted
  std::set<GroupId> unanswered;               // by any of its nodes
  // By some node, and by every member that has not been removed. What these lack is missing.
  std::set<GroupId> answered;
};

std::set<NodeId> nodes_up(const cluster::Directory& directory);

// Gives up, with nothing, once the nodes have sent more than `most_copies`.
Task<std::optional<Inventory>> take_inventory(pool::Peers& peers, std::set<NodeId> nodes,
                                              LayerRanges ranges, size_t most_copies);
Task<Inventory> take_inventory(pool::Peers& peers, std::set<NodeId> nodes, LayerRanges ranges);

}  // namespace millpond::cleaner
