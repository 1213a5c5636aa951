#include "manager/repair/third_copies.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/pool/space.h"

namespace millpond::repair {
namespace {

// What the copies that guests cannot do without are waiting for, from best to worst.
enum class Trouble : uint8_t { kNone, kAbsence, kRebuild, kRoom };

Trouble trouble_of(const Picture& picture, const GroupState& group, NodeId id) {
  const NodeState& node = picture.node(id);
  if (node.takes_groups() && picture.is_verified(group, id)) return Trouble::kNone;
  if (!picture.has_source(group)) return Trouble::kNone;
  const bool is_needed = !picture.is_extra(group, id);
  const bool is_missing = picture.is_missing(group, id);
  if ((is_missing || node.draining) && is_needed && !group.is_moving() &&
      picture.find_successor(group, id) == nullptr &&
      picture.find_home(without(group.final_nodes(), id), 0) != nullptr) {
    return Trouble::kRoom;
  }
  return is_missing && is_needed ? Trouble::kRebuild : Trouble::kAbsence;
}

// A tenth is half of what must stay free when third copies are made, so they do not come and go.
Trouble trouble_in(const Picture& picture) {
  Trouble worst =
      picture.guest_room < picture.guest_capacity / 10 ? Trouble::kRoom : Trouble::kNone;
  for (const GroupState& group : picture.groups) {
    for (const NodeId id : group.record.nodes()) {
      worst = std::max(worst, trouble_of(picture, group, id));
    }
  }
  return worst;
}

// Whether the other members are all the copies that any data must have.
bool can_spare(const Picture& picture, const GroupState& group, NodeId member) {
  std::set<std::string_view> domains;
  for (const NodeId id : group.record.nodes()) {
    const NodeState& node = picture.node(id);
    if (id != member && node.presence == Presence::kServing && picture.is_verified(group, id)) {
      domains.insert(node.domain);
    }
  }
  return domains.size() >= picture.copies;
}

bool is_in_the_way(const Picture& picture, const GroupState& group, NodeId id) {
  const bool must_leave =
      picture.node(id).draining || picture.shares_domain(id, without(group.final_nodes(), id));
  return picture.is_missing(group, id) ||
         (must_leave && picture.find_successor(group, id) == nullptr);
}

// The place of the member to drop: one that is in the way, or else the fullest if room is short.
std::optional<int> choose_leaver(const Picture& picture, const GroupState& group, bool is_short) {
  if (!pool::has_third_copy(group.record) || group.is_moving()) return std::nullopt;
  const auto room_of = [&](int place) { return picture.node(group.record.nodes(place)).room; };
  std::optional<int> fullest;
  for (int place = 0; place < group.record.nodes_size(); ++place) {
    if (!can_spare(picture, group, group.record.nodes(place))) continue;
    if (is_in_the_way(picture, group, group.record.nodes(place))) return place;
    if (is_short && (!fullest || room_of(place) < room_of(*fullest))) fullest = place;
  }
  return fullest;
}

void drop_member(Picture& picture, GroupState& group, int place) {
  pb::Group& record = group.record;
  if (const auto node = picture.nodes.find(record.nodes(place)); node != picture.nodes.end()) {
    node->second.load -= group.bytes;
    node->second.room += group.bytes;
  }
  record.mutable_nodes()->erase(record.nodes().begin() + place);
  if (place < record.boots_size()) record.mutable_boots()->DeleteSubrange(place, 1);
}

bool lacks_third_member(const GroupState& group) {
  return group.record.for_images() && !pool::has_third_copy(group.record);
}

// The ample room of all pools, less what the groups for images still need. Nothing if that is more.
std::optional<uint64_t> room_left(const Picture& picture) {
  uint64_t needed = 0;
  for (const GroupState& group : picture.groups) {
    if (!lacks_third_member(group)) continue;
    needed += group.bytes - (group.is_growing() ? group.copied.front() : 0);
  }
  const uint64_t room = picture.ample_room * picture.copies;
  return needed < room ? std::optional(room - needed) : std::nullopt;
}

// The most that three failure domains could each take. An image that is written again frees its
// ordinary copies, so those count as room.
uint64_t room_in_three_domains(const Picture& picture) {
  pool::DomainRooms rooms;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups()) rooms[node.domain] += node.ample_room();
  }
  for (const GroupState& group : picture.groups) {
    if (group.record.for_images()) continue;
    for (const NodeId id : group.final_nodes()) rooms[picture.node(id).domain] += group.bytes;
  }
  return pool::placeable(rooms, pool::kImageCopies).value_or(0);
}

// One at a time for each node, which leaves it free for a rebuild.
void grow(Picture& picture, GroupState& group, Plan& plan) {
  if (!lacks_third_member(group) || group.is_moving() || !picture.is_whole(group)) return;
  const std::vector<NodeId> partners = group.final_nodes();
  const NodeState* home = picture.find_home(partners, group.bytes + 1, Claim::kAmple);
  if (home == nullptr || home->incoming > 0 ||
      picture.failed_to_reach(home->id, partners) != Time::min()) {
    return;
  }
  picture.add_member(group, home->id);
  plan.changes.push_back(
      {group.record, group.revision, fmt::format("{} takes a third copy", home->name)});
}

}  // namespace

void plan_third_copies(Picture& picture, Plan& plan) {
  const auto is_for_images = [](const GroupState& group) { return group.record.for_images(); };
  if (std::ranges::none_of(picture.groups, is_for_images)) return;
  const Trouble trouble = trouble_in(picture);
  // An image is spread over the groups, so third copies of only some would not protect it.
  const bool may_grow =
      picture.wants_third_copies && trouble == Trouble::kNone && room_left(picture);
  for (GroupState& group : picture.groups) {
    if (group.is_growing() && trouble >= Trouble::kRebuild) {
      plan.changes.push_back(give_up_move(group.record, group.revision, "its third copy can wait"));
    } else if (const auto place = choose_leaver(picture, group, trouble == Trouble::kRoom)) {
      const std::string name = picture.node(group.record.nodes(*place)).name;
      drop_member(picture, group, *place);
      plan.changes.push_back(
          {group.record, group.revision, fmt::format("it gives up the third copy on {}", name)});
    } else if (may_grow) {
      grow(picture, group, plan);
    }
  }
}

std::vector<NodeId> wanted_image_group(const Picture& picture) {
  if (!picture.wants_third_copies || !room_left(picture)) return {};
  std::vector<std::vector<NodeId>> present;
  for (const GroupState& group : picture.groups) {
    if (group.record.for_images()) present.push_back(group.final_nodes());
  }
  // In a large cluster that puts each node in about three.
  if (present.size() + pool::kImageCopies > picture.nodes.size()) return {};
  std::vector<NodeId> members;
  const auto rank = [&](NodeId id) {
    std::pair<int, ptrdiff_t> groups_and_shared;
    for (const std::vector<NodeId>& group : present) {
      if (std::ranges::count(group, id) == 0) continue;
      ++groups_and_shared.first;
      for (const NodeId member : members)
        groups_and_shared.second += std::ranges::count(group, member);
    }
    return groups_and_shared;
  };
  while (members.size() < pool::kImageCopies) {
    NodeId best = 0;
    for (const auto& [id, node] : picture.nodes) {
      if (!node.takes_groups() || node.ample_room() == 0 || picture.shares_domain(id, members)) {
        continue;
      }
      if (best == 0 || rank(id) < rank(best)) best = id;
    }
    if (best == 0) return {};
    members.push_back(best);
  }
  return members;
}

bool is_untroubled(const Picture& picture) { return trouble_in(picture) == Trouble::kNone; }

cleaner::RoomForImages room_for_images(const Picture& picture) {
  cleaner::RoomForImages room;
  if (!picture.wants_third_copies || !is_untroubled(picture)) return room;
  room.in_all = std::min(room_left(picture).value_or(0), room_in_three_domains(picture));
  for (const GroupState& group : picture.groups) {
    if (!pool::has_third_copy(group.record) || group.is_moving()) continue;
    uint64_t least = picture.is_whole(group) ? room.in_all : 0;
    for (const NodeId id : group.record.nodes()) {
      least = std::min(least, picture.node(id).ample_room());
    }
    room.at_once = std::max(room.at_once, least);
  }
  return room;
}

Picture without_third_copies(Picture picture) {
  for (GroupState& group : picture.groups) {
    if (const auto place = choose_leaver(picture, group, true)) drop_member(picture, group, *place);
  }
  return picture;
}

}  // namespace millpond::repair
