#include "manager/repair/plan.h"

#include <fmt/core.h>

#include <algorithm>

#include "manager/repair/new_groups.h"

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
                     uint32_t most_incoming = kMaxIncoming) {
  if (group.is_moving() || !picture.has_source(group)) return;
  std::string reason;
  for (const NodeId id : group.final_nodes()) {
    const std::vector<NodeId> partners = without(group.final_nodes(), id);
    if (!must_leave(picture.node(id), partners)) continue;
    const NodeState* home = picture.find_home(partners, group.bytes);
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

bool is_lost(const NodeState& node, const std::vector<NodeId>& /*partners*/) {
  return node.presence >= Presence::kLost;
}

bool is_whole(const Picture& picture, const GroupState& group) {
  return std::ranges::all_of(group.record.nodes(), [&](NodeId id) {
    return picture.node(id).presence == Presence::kServing && picture.is_verified(group, id);
  });
}

// How much fuller than `to` a node must be before data is moved between them: a quarter of its
// fill, but between one and five hundredths of a pool.
bool is_much_fuller(const NodeState& from, const NodeState& to) {
  return from.fill() - to.fill() > std::clamp(from.fill() / 4, 0.01, 0.05);
}

// Gives `to` the group that brings it nearest to the node that loses it, without passing that node.
bool even_out(Picture& picture, const NodeState& to, Plan& plan) {
  GroupState* best = nullptr;
  const NodeState* best_from = nullptr;
  for (GroupState& group : picture.groups) {
    if (group.is_moving() || group.bytes == 0 || group.bytes > to.room) continue;
    for (const NodeId id : group.record.nodes()) {
      const NodeState& from = picture.node(id);
      const auto bytes = static_cast<double>(group.bytes);
      const double closing =
          bytes / static_cast<double>(from.capacity) + bytes / static_cast<double>(to.capacity);
      if (!is_much_fuller(from, to) || closing > 1.25 * (from.fill() - to.fill()) ||
          picture.shares_domain(to.id, without(group.final_nodes(), id)) ||
          picture.failed_to_reach(to.id, group.final_nodes()) != Time::min()) {
        continue;
      }
      if (best == nullptr ||
          std::pair(from.fill(), group.bytes) > std::pair(best_from->fill(), best->bytes)) {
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

void plan_rebalancing(Picture& picture, Plan& plan, bool act) {
  if (!plan.changes.empty() || !std::ranges::all_of(picture.groups, [&](const GroupState& group) {
        return is_whole(picture, group);
      })) {
    return;
  }
  const NodeState* fullest = nullptr;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups() && (fullest == nullptr || node.fill() > fullest->fill()))
      fullest = &node;
  }
  for (const auto& [id, node] : picture.nodes) {
    if (!node.takes_groups() || node.ails) continue;
    // One that is still copying keeps the imbalance in view, so that the next move need not wait.
    plan.uneven |=
        node.incoming > 0 || (is_much_fuller(*fullest, node) && even_out(picture, node, plan));
  }
  if (!act) plan.changes.clear();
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
      plan.to_settle.push_back(group.record.id());
    }
  }
  // Missing copies first, since the moves into a node are limited.
  for (GroupState& group : picture.groups) {
    replace_members(
        picture, group, plan, [&](const NodeState& node, const std::vector<NodeId>& partners) {
          return is_lost(node, partners) || std::ranges::count(group.cramped, node.id) > 0;
        });
  }
  for (GroupState& group : picture.groups) {
    replace_members(picture, group, plan,
                    [&](const NodeState& node, const std::vector<NodeId>& partners) {
                      return node.draining || picture.shares_domain(node.id, partners);
                    });
  }
  plan.new_groups = plan_new_groups(picture);
  plan_rebalancing(picture, plan, rebalance);
  return plan;
}

Promised room_to_rebuild(Picture picture) {
  Plan unused;
  Promised promised;
  for (GroupState& group : picture.groups) {
    replace_members(picture, group, unused, is_lost, UINT32_MAX);
    for (int i = 0; i < group.record.joining_size(); ++i) {
      if (!is_lost(picture.node(group.record.leaving(i)), {})) continue;
      promised[group.record.joining(i)] += group.bytes - group.copied[i];
    }
  }
  for (const auto& [id, node] : picture.nodes) {
    if (is_lost(node, {}) && !node.readable) promised[id] = std::max<uint64_t>(node.capacity, 1);
  }
  return promised;
}

}  // namespace millpond::repair
