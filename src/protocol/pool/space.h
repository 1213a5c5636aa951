// Who may use how much of a node's pool. From the top down: the cleaner's reserve, which only
// upkeep may use; room for what is in the logs, which destage may use too; and the rest.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/cluster/cluster.pb.h"
#include "protocol/pool/blocks.h"

namespace millpond::pool {

// How full a write for `purpose`, or a copy made by repair, may leave a pool.
uint64_t fill_limit(uint64_t capacity_bytes, Purpose purpose);
uint64_t repair_limit(uint64_t capacity_bytes, uint64_t owed_bytes);
// What a node's log may yet add to the pool. Packed records take more there than in the log.
inline uint64_t owed_by(const pb::NodeView& node) {
  return std::max(node.log_used_bytes(), node.log_debt_bytes());
}
uint64_t room_on(const pb::NodeView& node, Purpose purpose);

// How many more bytes destage can place, with all their copies, on the nodes that are up. Guest
// writes must be refused once the logs hold this much. Nothing while too few nodes are up to tell.
std::optional<uint64_t> destage_room(const pb::ClusterView& view);

}  // namespace millpond::pool
