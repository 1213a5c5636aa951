#include "manager/repair/provisional.h"

#include <fmt/core.h>

#include <algorithm>

namespace millpond::repair {
namespace {

// Guests keep this part of the pool when copies are made, and half of it before they are given up.
constexpr uint64_t kPartForGuests = 20;

// Zero unless exactly one member is lost with its rack, and the others are whole.
NodeId lost_with_rack(const Picture& picture, const GroupState& group) {
  NodeId lost = 0;
  for (const NodeId id : group.record.nodes()) {
    const NodeState& node = picture.node(id);
    if (node.presence == Presence::kServing && picture.is_verified(group, id)) continue;
    if (lost != 0 || !node.down_with_others || !picture.is_missing(group, id)) return 0;
    lost = id;
  }
  return lost;
}

// Zero if all stay.
NodeId member_too_many(const Picture& picture, const GroupState& group) {
  const NodeId newest = *group.record.nodes().rbegin();
  const NodeId awaited = picture.ample_room > 0 ? 0 : lost_with_rack(picture, group);
  if (awaited != 0) {
    return picture.guest_room < picture.guest_capacity / kPartForGuests / 2 ? newest : 0;
  }
  for (const NodeId id : group.record.nodes()) {
    if (picture.is_missing(group, id) && picture.can_spare(group, id)) return id;
  }
  return picture.is_whole(group) && picture.can_spare(group, newest) ? newest : 0;
}

}  // namespace

void plan_provisional_copies(Picture& picture, Plan& plan) {
  // The guests' room is known only while nothing moves, and comes back only if nodes may delete.
  const bool may_add = !picture.was_restored && plan.changes.empty() &&
                       std::ranges::none_of(picture.groups, &GroupState::is_moving);
  uint64_t kept = picture.guest_capacity / kPartForGuests;
  for (GroupState& group : picture.groups) {
    if (group.is_moving() || group.record.for_images()) continue;
    if (picture.has_member_too_many(group)) {
      const NodeId leaver = member_too_many(picture, group);
      if (leaver == 0) continue;
      picture.drop_member(group, leaver);
      plan.changes.push_back(
          {group.record, group.revision,
           fmt::format("it gives up the copy on {}", picture.node(leaver).name)});
    } else if (may_add && group.bytes > 0 && kept + group.bytes <= picture.guest_room &&
               lost_with_rack(picture, group) != 0) {
      const NodeState* home = picture.find_home(group.final_nodes(), group.bytes);
      if (home == nullptr || home->incoming > 0) continue;
      kept += group.bytes;
      picture.add_member(group, home->id);
      plan.changes.push_back(
          {group.record, group.revision, fmt::format("{} takes a provisional copy", home->name)});
    }
  }
}

}  // namespace millpond::repair
