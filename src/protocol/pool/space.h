// Who may use how much of a node's pool. From the top down: the cleaner's reserve, of which a
// destage may borrow a part; room for what is in the logs, which destage may use too; and the rest.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/cluster/cluster.pb.h"
#include "protocol/pool/blocks.h"

namespace millpond::pool {

// How full a write for `purpose`, or a copy made by repair, may leave a pool.
uint64_t fill_limit(uint64_t capacity_bytes, Purpose purpose);
// How full it may leave one when no group has room. The room that was kept for the logs can be lost
// with a node, and nothing is freed until trims have left them. So a destage may borrow from the
// reserve, and one that writes only pages of the map (kPage) a little more.
uint64_t overfill_limit(uint64_t capacity_bytes, Purpose purpose);
uint64_t repair_limit(uint64_t capacity_bytes, uint64_t owed_bytes);
// What a node's log may yet add to the pool. Some records take more there than in the log.
inline uint64_t owed_by(const pb::NodeView& node) {
  return std::max(node.log_used_bytes(), node.log_debt_bytes());
}
uint64_t room_on(const pb::NodeView& node, Purpose purpose);

// The nodes whose room counts. The pointers are into a view.
using Takers = std::vector<const pb::NodeView*>;

// Those that destage can write to now. A node that is draining counts only where the others span
// too few failure domains, and only for as long as it is in a group.
Takers takers_in(const pb::ClusterView& view);

using DomainRooms = std::map<std::string_view, uint64_t>;

// How many bytes can be placed with all their copies. Nothing while there are too few failure
// domains to tell.
std::optional<uint64_t> placeable(const DomainRooms& by_domain, uint32_t copies);
// Likewise, if each taker has `bytes_on` it.
std::optional<uint64_t> placeable(const Takers& takers, uint32_t copies,
                                  const std::function<uint64_t(const pb::NodeView&)>& bytes_on);

// How many more bytes destage can place, with all their copies. Guest writes must be refused once
// the logs hold this much. Nothing while there are too few takers to tell.
std::optional<uint64_t> destage_room(const Takers& takers, uint32_t copies);
inline std::optional<uint64_t> destage_room(const pb::ClusterView& view) {
  return destage_room(takers_in(view), view.copies());
}

}  // namespace millpond::pool
