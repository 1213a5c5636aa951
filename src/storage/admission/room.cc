#include "storage/admission/room.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "protocol/cluster/ailment.h"
#include "protocol/log/record.h"
#include "protocol/pool/image_groups.h"
#include "storage/admission/cost.h"

namespace millpond::admission {
namespace {

// As parts of the pool: a debt that is worth extra commits, and one that is too large to trust.
constexpr uint64_t kNotableDebt = 32;
constexpr uint64_t kDoubtfulDebt = 6;

uint64_t debt_in(const pb::ClusterView& view) {
  uint64_t total = 0;
  uint64_t largest = 0;
  bool all_up = true;
  for (const pb::NodeView& node : view.nodes()) {
    all_up &= node.up();
    if (!node.up()) continue;
    total += node.log_debt_bytes();
    largest = std::max(largest, node.log_debt_bytes());
  }
  // The records that a missing node shared with the others are counted once too few.
  return std::max(largest, (total + (all_up ? 0 : largest)) / view.copies());
}

// Less than a segment is of no use, and a view is not sent for a change below 1/256 of a pool.
uint64_t margin_of(uint64_t capacity) {
  constexpr uint64_t kSegmentBytes = pool::kMaxSegmentBlocks * kBlockBytes;
  return std::min(kSegmentBytes * 3 / 2, capacity / 10) + capacity / 128;
}

// Half of it is more than the garbage that a thorough cleaner leaves.
uint64_t reserve_of(uint64_t capacity) { return std::min(2 * kMiB, capacity / 32) + capacity / 64; }

}  // namespace

uint64_t withheld_from_guests(uint64_t capacity) {
  return margin_of(capacity) + reserve_of(capacity);
}

std::optional<Room> Room::of(const pb::ClusterView& view, const pool::Takers& takers) {
  const std::optional<uint64_t> free = pool::destage_room(takers, view.copies());
  if (!free) return std::nullopt;
  // Of a node that is larger than its partners together, only as much counts as can be used.
  const auto in_all = [&](auto part_of) {
    const auto part = [&](const pb::NodeView& node) { return part_of(node.pool_capacity_bytes()); };
    return pool::placeable(takers, view.copies(), part).value_or(0);
  };
  // Each host may exceed its allowance by a record.
  const uint64_t overshoot = view.hosts() * pool_bytes_for(0, log::kMaxRecordBytes, false);
  return Room{.free = *free,
              .capacity = in_all(std::identity()),
              .debt = debt_in(view),
              .margin = in_all(margin_of) + overshoot,
              .reserve = in_all(reserve_of)};
}

int64_t Room::slack(Need need) const {
  const uint64_t kept = reserve / 2 * (2 - std::to_underlying(need));
  return static_cast<int64_t>(free) - static_cast<int64_t>(debt + margin + kept);
}

bool Room::is_spent(Need need) const {
  const int64_t left = slack(need);
  return left <= 0 && (debt <= capacity / kDoubtfulDebt || std::cmp_less_equal(debt, -left));
}

bool Room::wants_destage() const {
  return debt > capacity / kNotableDebt && std::cmp_less(slack(), debt);
}

std::optional<int64_t> pool_slack(const pb::ClusterView& view, Need need) {
  return Room::of(view).transform([need](const Room& room) { return room.slack(need); });
}

// A manager that has started during a node's absence gives its pool no size.
bool is_awaited(const pb::NodeView& node) {
  if (node.node().draining() || cluster::is_readable(node)) return false;
  if (node.pool_capacity_bytes() == 0) return node.pool_used_bytes() == 0;
  return node.pool_used_bytes() < node.pool_capacity_bytes();
}

bool is_full(const pb::ClusterView& view, Need need) {
  const std::optional<Room> room = Room::of(view);
  return room && room->is_spent(need) && std::ranges::none_of(view.nodes(), is_awaited) &&
         std::ranges::none_of(view.groups(), pool::has_third_copy, &pb::GroupView::group);
}

bool is_full_but_for_margins(const pb::ClusterView& view) {
  const std::optional<Room> room = Room::of(view);
  return room && std::cmp_less_equal(room->slack(), room->margin + room->reserve) &&
         !std::ranges::all_of(view.nodes(), cluster::is_readable);
}

std::string_view process_of(const pb::Node& node) {
  return node.shard_addresses().empty() ? node.name() : node.shard_addresses(0);
}

std::set<NodeId> down_together(const pb::ClusterView& view) {
  std::map<std::string_view, std::set<std::string_view>> down;  // machines, by domain
  for (const pb::NodeView& node : view.nodes()) {
    if (!cluster::is_readable(node)) down[node.node().domain()].insert(process_of(node.node()));
  }
  if (down.empty()) return {};
  for (const pb::NodeView& node : view.nodes()) {
    if (cluster::is_readable(node)) down[node.node().domain()].erase(process_of(node.node()));
  }
  std::set<NodeId> nodes;
  for (const pb::NodeView& node : view.nodes()) {
    const std::set<std::string_view>& machines = down[node.node().domain()];
    if (machines.size() > 1 && machines.contains(process_of(node.node()))) {
      nodes.insert(node.node().id());
    }
  }
  return nodes;
}

std::optional<int64_t> slack_after_a_stop(const pb::ClusterView& view) {
  const pool::Takers takers = pool::takers_in(view);
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> rooms;
  for (const pb::NodeView* node : takers) {
    rooms[{node->node().domain(), process_of(node->node())}] +=
        pool::room_on(*node, pool::Purpose::kDestage);
  }
  std::vector<std::pair<decltype(rooms)::key_type, uint64_t>> ranked(rooms.begin(), rooms.end());
  std::ranges::sort(ranked, std::greater(), [](const auto& each) { return each.second; });
  // The worst is the roomiest node of its failure domain, and few domains have a roomier one.
  std::optional<int64_t> least;
  std::set<std::string_view> tried;
  for (const auto& [place, bytes] : ranked) {
    if (tried.size() > view.copies()) break;
    if (!tried.insert(place.first).second) continue;
    pool::Takers others = takers;
    std::erase_if(others, [stopped = place.second](const pb::NodeView* node) {
      return process_of(node->node()) == stopped;
    });
    std::optional<Room> room = Room::of(view, others);
    if (!room) return std::nullopt;
    room->debt = 0;
    least = std::min(least.value_or(INT64_MAX), room->slack());
  }
  return least;
}

}  // namespace millpond::admission
