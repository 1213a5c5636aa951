#include "protocol/pool/space.h"

#include <numeric>
#include <set>

#include "protocol/cluster/impairment.h"

namespace millpond::pool {

uint64_t fill_limit(uint64_t capacity_bytes, Purpose purpose) {
  if (purpose == Purpose::kUpkeep) return capacity_bytes;
  return capacity_bytes - std::max(capacity_bytes / 32, std::min(capacity_bytes / 8, 64 * kMiB));
}

uint64_t overfill_limit(uint64_t capacity_bytes, Purpose purpose) {
  constexpr uint64_t kOneVictim =
      kMaxSegmentBlocks * (kMostStoredBytes + kPackedSlotBytes) + 5 * kBlockBytes;
  const uint64_t limit = fill_limit(capacity_bytes, purpose);
  if (purpose == Purpose::kGuest) return limit;
  const uint64_t reserve = capacity_bytes - limit;
  const uint64_t for_pages = reserve / 8;
  const uint64_t for_cleaner = std::min(std::max(reserve / 2, kOneVictim), reserve - for_pages);
  return capacity_bytes - for_cleaner - (purpose == Purpose::kPage ? 0 : for_pages);
}

uint64_t repair_limit(uint64_t capacity_bytes, uint64_t owed_bytes) {
  const uint64_t limit = fill_limit(capacity_bytes, Purpose::kDestage);
  return limit - std::min(limit, owed_bytes);
}

uint64_t room_on(const pb::NodeView& node, Purpose purpose) {
  const uint64_t limit = fill_limit(node.pool_capacity_bytes(), purpose);
  return limit - std::min(limit, node.pool_used_bytes());
}

Takers takers_in(const pb::ClusterView& view) {
  Takers takers;
  Takers draining;
  std::set<std::string_view> domains;
  for (const pb::NodeView& node : view.nodes()) {
    if (!cluster::is_readable(node) || node.pool_capacity_bytes() == 0) continue;
    (node.node().draining() ? draining : takers).push_back(&node);
    if (!node.node().draining() && domains.size() < view.copies())
      domains.insert(node.node().domain());
  }
  if (domains.size() == view.copies()) return takers;
  for (const pb::NodeView* node : draining) {
    const auto has_it = [&](const pb::GroupView& each) {
      return std::ranges::count(each.group().nodes(), node->node().id()) > 0;
    };
    if (std::ranges::any_of(view.groups(), has_it)) takers.push_back(node);
  }
  return takers;
}

std::optional<uint64_t> destage_room(const Takers& takers, uint32_t copies) {
  return placeable(takers, copies,
                   [](const pb::NodeView& node) { return room_on(node, Purpose::kDestage); });
}

std::optional<uint64_t> placeable(const Takers& takers, uint32_t copies,
                                  const std::function<uint64_t(const pb::NodeView&)>& bytes_on) {
  DomainRooms by_domain;
  for (const pb::NodeView* node : takers) by_domain[node->node().domain()] += bytes_on(*node);
  return placeable(by_domain, copies);
}

std::optional<uint64_t> placeable(const DomainRooms& by_domain, uint32_t copies) {
  if (copies == 0 || by_domain.size() < copies) return std::nullopt;
  std::vector<uint64_t> rooms;
  rooms.reserve(by_domain.size());
  for (const auto& [domain, room] : by_domain) rooms.push_back(room);
  std::ranges::sort(rooms);
  // A domain takes one copy at most, so the other copies must fit without the roomiest domains.
  uint64_t rest = std::reduce(rooms.begin(), rooms.end());
  uint64_t room = UINT64_MAX;
  for (; copies > 0; --copies) {
    room = std::min(room, rest / copies);
    rest -= rooms.back();
    rooms.pop_back();
  }
  return room;
}

}  // namespace millpond::pool
