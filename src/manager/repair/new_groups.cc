#include "manager/repair/new_groups.h"

#include <algorithm>
#include <optional>

#include "manager/repair/group_size.h"
#include "manager/repair/third_copies.h"

namespace millpond::repair {

namespace {

constexpr uint64_t kGroupsPerPartner = 4;
constexpr uint64_t kGroupsPerNode = 16;
constexpr uint64_t kMaxGroupsPerNode = 64;
constexpr size_t kMaxAtOnce = 64;

// Adds the nodes with the lowest `rank`, each in a domain of its own. Empty if there are too few.
template <class Rank>
std::vector<NodeId> complete(const Picture& picture, std::vector<NodeId> members, Rank rank) {
  while (members.size() < picture.copies) {
    const NodeState* best = nullptr;
    for (const auto& [id, node] : picture.nodes) {
      if (!node.takes_groups() || picture.shares_domain(id, members)) continue;
      if (best == nullptr || rank(node) < rank(*best)) best = &node;
    }
    if (best == nullptr) return {};
    members.push_back(best->id);
  }
  return members;
}

std::vector<NodeId> partners_for(const Picture& picture, NodeId id) {
  std::map<NodeId, double> shared;
  for (const GroupState& group : picture.groups) {
    const std::vector<NodeId> members = group.final_nodes();
    if (group.record.for_images() || std::ranges::count(members, id) == 0) continue;
    for (const NodeId member : members) ++shared[member];
  }
  return complete(picture, {id}, [&](const NodeState& node) {
    const auto capacity = static_cast<double>(node.capacity);
    return std::pair(shared[node.id] / capacity, node.groups / capacity);
  });
}

// The node that is furthest below its share of groups, if any is below.
const NodeState* most_wanting(const Picture& picture) {
  uint64_t count = 0;
  uint64_t capacity = 0;
  for (const auto& [id, node] : picture.nodes) {
    if (!node.takes_groups()) continue;
    ++count;
    capacity += node.capacity;
  }
  if (count == 0) return nullptr;
  const auto usual =
      static_cast<double>(std::clamp(kGroupsPerPartner * (count - 1), uint64_t{1}, kGroupsPerNode));
  const double mean = static_cast<double>(capacity) / static_cast<double>(count);
  const NodeState* most = nullptr;
  double largest = 0.5;
  for (const auto& [id, node] : picture.nodes) {
    const double share = usual * std::clamp(static_cast<double>(node.capacity) / mean, 0.5, 2.0);
    if (node.takes_groups() && share - node.groups > largest) {
      most = &node;
      largest = share - node.groups;
    }
  }
  return most;
}

// How much more a group of these nodes could take. Nothing unless they all take groups.
std::optional<uint64_t> room_of(const Picture& picture, const std::vector<NodeId>& members) {
  std::optional<uint64_t> least;
  for (const NodeId id : members) {
    const NodeState& node = picture.node(id);
    if (!node.takes_groups()) return std::nullopt;
    least = std::min(least.value_or(UINT64_MAX), node.destage_room);
  }
  return least;
}

// The roomiest nodes, if together they have much more room than any group that can be written.
std::vector<NodeId> roomier_group(const Picture& picture) {
  std::vector<NodeId> members =
      complete(picture, {}, [](const NodeState& node) { return ~node.destage_room; });
  if (members.empty()) return {};
  const uint64_t room = *room_of(picture, members);
  for (const GroupState& group : picture.groups) {
    if (!group.record.for_images() && room_of(picture, group.final_nodes()) >= room / 2) return {};
  }
  return members;
}

}  // namespace

size_t most_groups(const Picture& picture) { return kMaxGroupsPerNode * picture.nodes.size(); }

std::vector<pb::Group> plan_new_groups(Picture picture) {
  const size_t existing = picture.groups.size();
  const size_t limit = std::min(existing + kMaxAtOnce, most_groups(picture));
  for (const std::vector<NodeId>& members : wanted_siblings(picture)) {
    if (picture.groups.size() < limit) picture.add_group(members);
  }
  // A node that replaces another is about to get groups anyway.
  const bool moving = std::ranges::any_of(picture.groups, &GroupState::is_moving);
  while (!moving && picture.groups.size() < limit) {
    const NodeState* node = most_wanting(picture);
    const std::vector<NodeId> members =
        node == nullptr ? std::vector<NodeId>() : partners_for(picture, node->id);
    if (members.empty()) break;
    picture.add_group(members);
  }
  if (picture.groups.size() < most_groups(picture)) {
    if (const std::vector<NodeId> members = roomier_group(picture); !members.empty()) {
      picture.add_group(members);
    }
  }
  while (picture.groups.size() < existing + kMaxAtOnce) {
    const std::vector<NodeId> members = wanted_image_group(picture);
    if (members.empty()) break;
    picture.add_group(members);
  }
  std::vector<pb::Group> records;
  for (size_t i = existing; i < picture.groups.size(); ++i) {
    records.push_back(std::move(picture.groups[i].record));
  }
  return records;
}

}  // namespace millpond::repair
