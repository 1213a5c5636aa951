#include "protocol/pool/space.h"

#include <map>
#include <numeric>

namespace millpond::pool {

uint64_t fill_limit(uint64_t capacity_bytes, Purpose purpose) {
  if (purpose == Purpose::kUpkeep) return capacity_bytes;
  return capacity_bytes - std::max(capacity_bytes / 32, std::min(capacity_bytes / 8, 64 * kMiB));
}

uint64_t repair_limit(uint64_t capacity_bytes, uint64_t owed_bytes) {
  const uint64_t limit = fill_limit(capacity_bytes, Purpose::kDestage);
  return limit - std::min(limit, owed_bytes);
}

uint64_t room_on(const pb::NodeView& node, Purpose purpose) {
  const uint64_t limit = fill_limit(node.pool_capacity_bytes(), purpose);
  return limit - std::min(limit, node.pool_used_bytes());
}

std::optional<uint64_t> destage_room(const pb::ClusterView& view) {
  std::map<std::string_view, uint64_t> by_domain;
  for (const pb::NodeView& node : view.nodes()) {
    if (!node.up() || node.pool_capacity_bytes() == 0) continue;
    by_domain[node.node().domain()] += room_on(node, Purpose::kDestage);
  }
  if (view.copies() == 0 || by_domain.size() < view.copies()) return std::nullopt;
  std::vector<uint64_t> rooms;
  rooms.reserve(by_domain.size());
  for (const auto& [domain, room] : by_domain) rooms.push_back(room);
  std::ranges::sort(rooms);
  // A domain takes one copy at most, so the other copies must fit without the roomiest domains.
  uint64_t rest = std::reduce(rooms.begin(), rooms.end());
  uint64_t room = UINT64_MAX;
  for (uint32_t copies = view.copies(); copies > 0; --copies) {
    room = std::min(room, rest / copies);
    rest -= rooms.back();
    rooms.pop_back();
  }
  return room;
}

}  // namespace millpond::pool
