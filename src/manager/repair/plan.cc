#include "manager/repair/plan.h"

#include <fmt/core.h>

#include <algorithm>

#include "manager/repair/group_size.h"
#include "manager/repair/new_groups.h"
#include "manager/repair/third_copies.h"
#include "protocol/pool/space.h"

namespace millpond::repair {

namespace {

// Moves into one node at a time. More would keep groups closed for longer, and finish no sooner.
constexpr uint32_t kMaxIncoming = 4;

bool can_finish(const Picture& picture, const GroupState& group) {
  return picture.has_source(group) && std::ranges::all_of(group.record.joining(), [&](NodeId id) {
           return picture.node(id).takes_groups();
         });
}

// Plans a move for each member that `must_leave`, as far as there are homes.
template <class Predicate>
void replace_members(Picture& picture, GroupState& group, Plan& plan, Predicate must_leave,
                     uint32_t most_incoming) {
  if (group.is_moving() || !picture.has_source(group)) return;
  std::string reason;
  for (const NodeId id : group.final_nodes()) {
    const std::vector<NodeId> partners = without(group.final_nodes(), id);
    if (!must_leave(picture.node(id), partners)) continue;
    const NodeState* home = picture.find_successor(group, id);
    // A move that is likely to fail again must not keep others waiting.
    const auto most = [&] {
      return picture.failed_to_reach(home->id, partners) == Time::min() ? most_incoming : 1;
    };
    if (home == nullptr || home->incoming >= most() ||
        std::ranges::count(group.record.nodes(), home->id) > 0) {
      continue;
    }
    picture.add_move(group, id, home->id);
    reason += fmt::format("{}{} replaces {}", reason.empty() ? "" : ", ", home->name,
                          picture.node(id).name);
  }
  if (group.is_moving()) plan.changes.push_back({group.record, group.revision, reason});
}

bool is_lost(const NodeState& node) { return node.presence >= Presence::kLost; }

void replace_lost(Picture& picture, Plan& plan, uint32_t most_incoming) {
  for (const size_t index : picture.largest_first()) {
    GroupState& group = picture.groups[index];
    const auto lacks_copy = [&](const NodeState& node, const std::vector<NodeId>& /*partners*/) {
      return picture.is_missing(group, node.id) && !picture.is_extra(group, node.id);
    };
    replace_members(picture, group, plan, lacks_copy, most_incoming);
  }
}

void replace_unwanted(Picture& picture, Plan& plan, uint32_t most_incoming) {
  const auto is_unwanted = [&](const NodeState& node, const std::vector<NodeId>& partners) {
    return node.draining || picture.shares_domain(node.id, partners);
  };
  for (const size_t index : picture.largest_first()) {
    replace_members(picture, picture.groups[index], plan, is_unwanted, most_incoming);
  }
}

// Whether only a lack of room keeps the group from replacing a member.
bool is_homeless(const Picture& picture, const GroupState& group) {
  if (group.is_moving() || group.bytes == 0 || !picture.has_source(group)) return false;
  return std::ranges::any_of(group.record.nodes(), [&](NodeId id) {
    if (!picture.is_missing(group, id) && !picture.node(id).draining) return false;
    if (picture.is_extra(group, id)) return false;
    const std::vector<NodeId> partners = without(group.final_nodes(), id);
    return picture.find_home(partners, group.bytes) == nullptr &&
           picture.find_home(partners, 0) != nullptr;
  });
}

// With as many groups as there may be, nodes that want a sibling take one that others can spare.
void reuse_spare_group(Picture& picture, Plan& plan) {
  if (picture.groups.size() < most_groups(picture)) return;
  constexpr size_t kMostAtOnce = 8;
  GroupState* spare = nullptr;
  for (const std::vector<NodeId>& members : wanted_siblings(picture)) {
    if (plan.changes.size() >= kMostAtOnce) return;
    if (members.size() > picture.copies) continue;
    if (spare == nullptr || spare->is_moving()) spare = find_spare_group(picture);
    if (spare == nullptr) return;
    std::vector<NodeId> leaving = spare->final_nodes();
    std::vector<NodeId> joining = members;
    for (const NodeId id : leaving) std::erase(joining, id);
    for (const NodeId id : members) std::erase(leaving, id);
    const auto can_take = [&](NodeId id) {
      return picture.node(id).room >= spare->bytes && picture.node(id).incoming < kMaxIncoming;
    };
    if (!std::ranges::all_of(joining, can_take)) continue;
    for (size_t i = 0; i < joining.size(); ++i) picture.add_move(*spare, leaving[i], joining[i]);
    plan.changes.push_back({spare->record, spare->revision, "other nodes need a group more"});
  }
}

// How much fuller than `to` a node must be before data is moved between them: a quarter of its
// fill, but between one and five hundredths of a pool. The least, if copies wait for room.
bool is_much_fuller(const NodeState& from, const NodeState& to, bool is_urgent) {
  return from.fill() - to.fill() > std::clamp(is_urgent ? 0 : from.fill() / 4, 0.01, 0.05);
}

// `needed` has the nodes for whose room copies wait. The room of the others is of no use to those,
// so they take all that fits. Otherwise `to` may not pass `from` by much.
bool is_worth_moving(uint64_t bytes, const NodeState& from, const NodeState& to,
                     const std::set<NodeId>& needed) {
  if (needed.contains(from.id) != needed.contains(to.id)) return needed.contains(from.id);
  const double closing = static_cast<double>(bytes) / static_cast<double>(from.capacity) +
                         static_cast<double>(bytes) / static_cast<double>(to.capacity);
  return is_much_fuller(from, to, !needed.empty()) && closing <= 1.25 * (from.fill() - to.fill());
}

// Gives `to` the largest such group of the fullest node.
bool even_out(Picture& picture, const NodeState& to, const std::set<NodeId>& needed, Plan& plan) {
  GroupState* best = nullptr;
  const NodeState* best_from = nullptr;
  // A pair that hosts use would need a new group in place of this one.
  const auto merit = [&](const NodeState& from, const GroupState& group) {
    const std::set<NodeId> pair(group.record.nodes().begin(), group.record.nodes().end());
    return std::tuple(from.fill(), !picture.pairs_in_use.contains(pair), group.bytes);
  };
  for (GroupState& group : picture.groups) {
    if (group.is_moving() || group.bytes == 0 || group.bytes > to.room) continue;
    if (!picture.is_whole(group)) continue;
    for (const NodeId id : group.record.nodes()) {
      const NodeState& from = picture.node(id);
      if (!is_worth_moving(group.bytes, from, to, needed) ||
          picture.shares_domain(to.id, without(group.final_nodes(), id)) ||
          picture.failed_to_reach(to.id, group.final_nodes()) != Time::min()) {
        continue;
      }
      if (best == nullptr || merit(from, group) > merit(*best_from, *best)) {
        best = &group;
        best_from = &from;
      }
    }
  }
  if (best == nullptr) return false;
  picture.add_move(*best, best_from->id, to.id);
  plan.changes.push_back(
      {best->record, best->revision, fmt::format("{} relieves {}", to.name, best_from->name)});
  return true;
}

// Missing copies come first, unless they fit nowhere. Then the room may be on their partners, which
// cannot take them, and moving other groups there frees it where it is needed.
void plan_rebalancing(Picture& picture, Plan& plan, bool act) {
  if (!plan.changes.empty()) return;
  std::set<NodeId> needed;
  for (const GroupState& group : picture.groups) {
    if (picture.is_whole(group)) continue;
    if (!is_homeless(picture, group)) return;
    std::vector<NodeId> staying = group.final_nodes();
    std::erase_if(staying, [&](NodeId id) {
      return picture.is_missing(group, id) || picture.node(id).draining;
    });
    for (const auto& [id, node] : picture.nodes) {
      if (node.takes_groups() && !picture.shares_domain(id, staying)) needed.insert(id);
    }
  }
  const bool is_urgent = !needed.empty();
  const NodeState* fullest = nullptr;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups() && (fullest == nullptr || node.fill() > fullest->fill()))
      fullest = &node;
  }
  for (const auto& [id, node] : picture.nodes) {
    if (!node.takes_groups() || node.ails) continue;
    // One that is still copying keeps the imbalance in view, so that the next move need not wait.
    plan.uneven |= node.incoming > 0 || ((is_urgent || is_much_fuller(*fullest, node, false)) &&
                                         even_out(picture, node, needed, plan));
  }
  if (!act && !is_urgent) plan.changes.clear();
}

// If the room for `homeless` bytes is there, but too much of it in one domain, then data that has
// no copy in that domain is in the way. Its groups may all be too large to move whole.
std::map<GroupId, uint64_t> in_the_way(const Picture& picture, const pool::DomainRooms& rooms,
                                       uint64_t homeless) {
  uint64_t all = 0;
  for (const auto& [domain, room] : rooms) all += room;
  const uint64_t usable = pool::placeable(rooms, picture.copies).value_or(homeless);
  if (usable >= homeless || all / picture.copies < homeless) return {};
  const std::string_view roomiest =
      std::ranges::max_element(rooms, {}, [](const auto& each) { return each.second; })->first;
  for (const size_t index : picture.largest_first()) {
    const GroupState& group = picture.groups[index];
    const auto is_there = [&](NodeId id) { return picture.node(id).domain == roomiest; };
    if (group.bytes > 0 && picture.is_whole(group) && !group.is_moving() &&
        std::ranges::none_of(group.record.nodes(), is_there)) {
      return {{group.record.id(), homeless - usable}};
    }
  }
  return {};
}

bool has_node_to_catch_up(const Picture& picture, const GroupState& group) {
  return group.is_moving() || !picture.returned(group).empty() ||
         std::ranges::any_of(group.record.nodes(), [&](NodeId id) {
           return picture.node(id).presence == Presence::kServing &&
                  !picture.is_verified(group, id);
         });
}

}  // namespace

Change give_up_move(pb::Group record, Revision revision, std::string reason) {
  record.clear_joining();
  record.clear_leaving();
  record.set_closed(false);
  return {std::move(record), revision, std::move(reason)};
}

Plan make_plan(Picture picture, bool rebalance) {
  Plan plan;
  for (const GroupState& group : picture.groups) {
    if (group.is_moving() && !can_finish(picture, group)) {
      plan.changes.push_back(give_up_move(group.record, group.revision, "its move cannot finish"));
    } else if (picture.has_source(group) && has_node_to_catch_up(picture, group)) {
      plan.to_resync.push_back(group.record.id());
    }
  }
  // Missing copies first, since the moves into a node are limited.
  replace_lost(picture, plan, kMaxIncoming);
  replace_unwanted(picture, plan, kMaxIncoming);
  plan_third_copies(picture, plan);
  reuse_spare_group(picture, plan);
  plan.new_groups = plan_new_groups(picture);
  plan_rebalancing(picture, plan, rebalance);
  return plan;
}

Promised room_to_rebuild(Picture picture) {
  Plan unused;
  Promised promised;
  for (const size_t index : picture.largest_first()) {
    GroupState& group = picture.groups[index];
    const auto is_needed = [&](const NodeState& node, const std::vector<NodeId>& /*partners*/) {
      return is_lost(node) && !picture.is_extra(group, node.id);
    };
    replace_members(picture, group, unused, is_needed, UINT32_MAX);
    for (int i = 0; i < group.record.leaving_size(); ++i) {
      if (!is_lost(picture.node(group.record.leaving(i)))) continue;
      promised[group.record.joining(i)] += group.bytes - group.copied[i];
    }
  }
  return promised;
}

std::set<NodeId> lost_in(const Picture& picture) {
  std::set<NodeId> lost;
  for (const auto& [id, node] : picture.nodes) {
    if (is_lost(node)) lost.insert(id);
  }
  return lost;
}

cleaner::Surplus surplus_in(Picture picture) {
  const cleaner::RoomForImages for_images = room_for_images(picture);
  const bool untroubled = is_untroubled(picture);
  Plan unused;
  replace_lost(picture, unused, UINT32_MAX);
  replace_unwanted(picture, unused, UINT32_MAX);
  pool::DomainRooms rooms;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups()) rooms[node.domain] += node.room;
  }
  cleaner::Surplus surplus{.room = pool::placeable(rooms, picture.copies).value_or(0),
                           .for_images = for_images,
                           .is_untroubled = untroubled};
  uint64_t homeless = 0;
  bool whole = true;
  for (const GroupState& group : picture.groups) {
    whole &= picture.is_whole(group);
    if (!is_homeless(picture, group)) continue;
    homeless += surplus.bytes[group.record.id()] = group.bytes;
    // The copies that it has now are freed as it goes.
    for (const NodeId id : group.record.nodes()) {
      const NodeState& node = picture.node(id);
      if (node.takes_groups() && !picture.is_missing(group, id)) rooms[node.domain] += group.bytes;
    }
  }
  // The cleaner takes the segments that fit, and each that goes makes room for the next.
  const bool can_split =
      homeless > 0 && surplus.room > 0 && pool::placeable(rooms, picture.copies) >= homeless;
  if (!can_split) surplus.bytes = in_the_way(picture, rooms, homeless);
  surplus.is_urgent = !surplus.bytes.empty();
  if (homeless == 0 && whole) surplus.bytes = excess_in(picture);
  return surplus;
}

}  // namespace millpond::repair
