#include "manager/repair/group_size.h"

#include <algorithm>

#include "protocol/pool/blocks.h"
#include "protocol/pool/passed_over.h"

namespace millpond::repair {
namespace {

// A full node has this many groups for each node that would rebuild it.
constexpr uint64_t kPartsPerPartner = 4;
constexpr uint64_t kMostParts = 64;
constexpr uint64_t kLeastLimit = pool::kMaxSegmentBlocks * kBlockBytes;

struct Siblings {
  ptrdiff_t count_below(uint64_t bytes) const {
    return std::ranges::count_if(groups,
                                 [&](const GroupState* group) { return group->bytes < bytes; });
  }
  bool takes_over() const {
    return std::ranges::any_of(groups, [&](const GroupState* group) {
      return !group->is_moving() && group->bytes < limit;
    });
  }

  uint64_t limit = 0;
  std::vector<const GroupState*> groups;
};

// By the nodes that they have once the moves under way have finished, in order.
std::map<std::vector<NodeId>, Siblings> siblings_in(const Picture& picture) {
  std::vector<uint64_t> capacities;
  for (const auto& [id, node] : picture.nodes) {
    if (node.capacity > 0 && !node.draining) capacities.push_back(node.capacity);
  }
  if (capacities.size() < 2) return {};
  // The groups of two large nodes must fit into the usual ones.
  std::ranges::sort(capacities);
  const uint64_t usual = capacities[(capacities.size() - 1) / 2];
  const uint64_t parts = std::min(kPartsPerPartner * (capacities.size() - 1), kMostParts);

  std::map<std::vector<NodeId>, Siblings> all;
  for (const GroupState& group : picture.groups) {
    std::vector<NodeId> members = group.final_nodes();
    // Without its third member, a group for images is nobody's sibling.
    if (group.record.for_images() != (members.size() > picture.copies)) continue;
    if (!std::ranges::all_of(members, [&](NodeId id) { return picture.node(id).takes_groups(); })) {
      continue;
    }
    uint64_t capacity = usual;
    for (const NodeId id : members) capacity = std::min(capacity, picture.node(id).capacity);
    std::ranges::sort(members);
    Siblings& siblings = all[std::move(members)];
    siblings.limit = std::max(capacity / parts, kLeastLimit);
    siblings.groups.push_back(&group);
  }
  return all;
}

}  // namespace

std::string groups_to_pass_over(const Picture& picture) {
  std::string bits;
  for (const auto& [members, siblings] : siblings_in(picture)) {
    if (!siblings.takes_over()) continue;
    for (const GroupState* group : siblings.groups) {
      if (group->bytes >= siblings.limit) pool::pass_over(bits, group->record.id());
    }
  }
  return bits;
}

// A sibling is made early, so that writers have heard of it before they need it. Managers read
// their listings afresh whenever groups are made, so those that will soon be wanted come with it.
std::vector<std::vector<NodeId>> wanted_siblings(const Picture& picture) {
  std::vector<std::vector<NodeId>> wanted;
  bool is_due = false;
  const auto all = siblings_in(picture);
  for (const auto& [members, siblings] : all) {
    is_due |= siblings.count_below(siblings.limit / 4 * 3) == 0;
    if (siblings.count_below(siblings.limit / 2) == 0) wanted.push_back(members);
  }
  if (!is_due) wanted.clear();
  for (const std::set<NodeId>& pair : picture.pairs_in_use) {
    const std::vector<NodeId> members(pair.begin(), pair.end());
    const auto can_join = [&](NodeId id) {
      return picture.node(id).takes_groups() && !picture.shares_domain(id, without(members, id));
    };
    if (!all.contains(members) && std::ranges::all_of(members, can_join)) wanted.push_back(members);
  }
  return wanted;
}

GroupState* find_spare_group(Picture& picture) {
  const GroupState* best = nullptr;
  for (const auto& [members, siblings] : siblings_in(picture)) {
    if (members.size() > picture.copies || siblings.count_below(siblings.limit / 2) < 2 ||
        std::ranges::any_of(siblings.groups, &GroupState::is_moving)) {
      continue;
    }
    for (const GroupState* group : siblings.groups) {
      if (group->bytes >= siblings.limit / 2 || !picture.is_whole(*group)) continue;
      if (best == nullptr || group->bytes < best->bytes) best = group;
    }
  }
  return best == nullptr ? nullptr : &picture.groups[best - picture.groups.data()];
}

std::map<GroupId, uint64_t> excess_in(const Picture& picture) {
  std::map<GroupId, uint64_t> excess;
  for (const auto& [members, siblings] : siblings_in(picture)) {
    if (!siblings.takes_over()) continue;
    for (const GroupState* group : siblings.groups) {
      if (group->bytes > 2 * siblings.limit && !group->is_moving()) {
        excess[group->record.id()] = group->bytes - 2 * siblings.limit;
      }
    }
  }
  return excess;
}

}  // namespace millpond::repair
