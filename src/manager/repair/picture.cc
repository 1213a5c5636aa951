#include "manager/repair/picture.h"

#include <algorithm>
#include <numeric>

#include "protocol/cluster/impairment.h"
#include "protocol/pool/absent_keepers.h"
#include "protocol/pool/blank_member.h"
#include "protocol/pool/space.h"
#include "storage/admission/room.h"
#include "storage/pool/peers.h"

namespace millpond::repair {

namespace {

NodeState state_of(const pb::NodeView& view, const Reports& reports, bool overdue) {
  const pb::Node& record = view.node();
  const auto report = reports.find(record.id());
  const bool failed = report != reports.end() && report->second.boot() == record.boot() &&
                      !report->second.failure().empty();
  const bool up = cluster::is_readable(view) && view.pool_capacity_bytes() > 0;
  const uint64_t limit = pool::repair_limit(view.pool_capacity_bytes(), pool::owed_by(view));
  // The view's figure includes what this very rebuild has been promised.
  const uint64_t used =
      report == reports.end() ? view.pool_used_bytes() : report->second.used_bytes();
  const Presence while_down = overdue ? Presence::kLost : Presence::kAway;
  return {.id = record.id(),
          .presence = failed ? Presence::kLost : (up ? Presence::kServing : while_down),
          .readable = up,
          .is_overdue = view.overdue(),
          .draining = record.draining(),
          .is_excused = record.away_until() != 0,
          .name = record.name(),
          .domain = record.domain(),
          .machine = std::string(admission::process_of(record)),
          .boot = record.boot(),
          .capacity = view.pool_capacity_bytes(),
          .destage_room = pool::room_on(view, pool::Purpose::kDestage),
          .room = limit - std::min(limit, used)};
}

std::optional<uint64_t> reported_bytes(const Reports& reports, NodeId node, GroupId group) {
  const auto report = reports.find(node);
  if (report == reports.end()) return std::nullopt;
  const auto bytes = report->second.group_bytes().find(group);
  return bytes == report->second.group_bytes().end() ? 0 : bytes->second;
}

uint64_t room_for_guests(const NodeState& node) {
  return node.room - std::min(node.room, admission::withheld_from_guests(node.capacity));
}

// Of one copy. A node's own is of no use to guests if the other failure domains are short.
uint64_t ample_room_in(const std::map<NodeId, NodeState>& nodes, uint32_t copies) {
  pool::DomainRooms room;
  pool::DomainRooms capacity;
  for (const auto& [id, node] : nodes) {
    if (!node.takes_groups()) continue;
    room[node.domain] += room_for_guests(node);
    capacity[node.domain] += node.capacity;
  }
  return pool::ample_part(pool::placeable(room, copies).value_or(0),
                          pool::placeable(capacity, copies).value_or(0));
}

// Writes come before a drain. So one is set aside while the absence of other nodes leaves too few
// failure domains, and its node is given groups like any other.
void suspend_needed_drains(std::map<NodeId, NodeState>& nodes, uint32_t copies) {
  std::set<std::string_view> domains;
  bool any_absent = false;
  for (const auto& [id, node] : nodes) {
    if (node.takes_groups()) domains.insert(node.domain);
    if (domains.size() >= copies) return;
    any_absent |= node.presence != Presence::kServing && !node.draining;
  }
  if (!any_absent) return;
  for (auto& [id, node] : nodes) node.draining = false;
}

}  // namespace

std::vector<NodeId> without(std::vector<NodeId> nodes, NodeId node) {
  std::erase(nodes, node);
  return nodes;
}

uint64_t NodeState::ample_room() const {
  return pool::ample_part(room_for_guests(*this), capacity);
}

std::vector<NodeId> GroupState::final_nodes() const {
  std::vector<NodeId> nodes(record.nodes().begin(), record.nodes().end());
  for (const NodeId node : record.leaving()) std::erase(nodes, node);
  nodes.insert(nodes.end(), record.joining().begin(), record.joining().end());
  return nodes;
}

uint64_t GroupState::copied_for(NodeId member) const {
  const auto place =
      static_cast<size_t>(std::ranges::find(record.leaving(), member) - record.leaving().begin());
  return place < copied.size() && !is_growing() ? copied[place] : 0;
}

Picture::Picture(const pb::ClusterView& view, const Reports& reports,
                 const std::set<NodeId>& overdue)
    : copies(view.copies()) {
  for (const pb::NodeView& node : view.nodes()) {
    nodes[node.node().id()] = state_of(node, reports, overdue.contains(node.node().id()));
  }
  suspend_needed_drains(nodes, copies);
  if (const std::optional<admission::Room> room = admission::Room::of(view)) {
    guest_room = std::max<int64_t>(room->slack(), 0);
    guest_capacity = room->capacity;
    const admission::Room whole = admission::Room::without_limit(view).value_or(*room);
    if (room->slack() > room->little()) {
      ample_room = pool::ample_part(std::max<int64_t>(whole.slack(), 0), whole.capacity);
    }
  }
  for (const pb::GroupView& listed : view.groups()) {
    GroupState& group = groups.emplace_back(listed.group(), listed.revision());
    // The last report of a member that is down has missed the deletions since.
    std::array<std::optional<uint64_t>, 2> by_readability;
    for (const NodeId id : group.record.nodes()) {
      std::optional<uint64_t>& most = by_readability[node(id).readable && is_verified(group, id)];
      most = std::max(most, reported_bytes(reports, id, group.record.id()));
    }
    const std::optional<uint64_t> bytes = by_readability[1] ? by_readability[1] : by_readability[0];
    group.bytes = bytes.value_or(0);
    group.measured = bytes.has_value();
    for (const NodeId id : group.record.nodes()) {
      const uint64_t held = reported_bytes(reports, id, group.record.id()).value_or(group.bytes);
      if (node(id).presence == Presence::kServing && !is_verified(group, id) &&
          held + node(id).room < group.bytes) {
        group.cramped.push_back(id);
      }
    }
    for (const NodeId id : group.final_nodes()) {
      const auto found = nodes.find(id);
      if (found == nodes.end()) continue;
      found->second.load += group.bytes;
      if (!group.record.for_images()) ++found->second.groups;
    }
    for (const NodeId id : group.record.joining()) {
      expect_copy(group, id, reported_bytes(reports, id, group.record.id()).value_or(0));
    }
  }
}

void Picture::expect_copy(GroupState& group, NodeId joining, uint64_t copied) {
  group.copied.push_back(std::min(copied, group.bytes));
  const auto found = nodes.find(joining);
  if (found == nodes.end()) return;
  ++found->second.incoming;
  found->second.room -= std::min(found->second.room, group.bytes - group.copied.back());
}

const NodeState& Picture::node(NodeId id) const {
  static const NodeState gone{.name = "a node that was wiped or removed"};
  const auto found = nodes.find(id);
  return found == nodes.end() ? gone : found->second;
}

int Picture::registered_members(const GroupState& group) const {
  return static_cast<int>(std::ranges::count_if(group.record.nodes(),
                                                [this](NodeId id) { return nodes.contains(id); }));
}

bool Picture::is_orphaned(const GroupState& group) const {
  return std::ranges::all_of(group.record.nodes(), [&](NodeId id) {
    return !nodes.contains(id) || pool::is_blank_member(group.record, id);
  });
}

bool Picture::is_verified(const GroupState& group, NodeId member) const {
  return nodes.contains(member) && pool::is_verified(group.record, member, node(member).boot);
}

bool Picture::has_survivor(const GroupState& group) const {
  return std::ranges::any_of(group.record.nodes(), [&](NodeId id) {
    return node(id).readable && !pool::is_blank_member(group.record, id);
  });
}

bool Picture::has_source(const GroupState& group) const {
  bool all = true;
  for (const NodeId id : group.record.nodes()) {
    if (node(id).readable && is_verified(group, id)) return true;
    all &= node(id).readable || node(id).is_overdue || node(id).presence == Presence::kGone;
  }
  return all && has_survivor(group);
}

bool Picture::is_whole(const GroupState& group) const {
  return std::ranges::all_of(group.record.nodes(), [&](NodeId id) {
    return node(id).presence == Presence::kServing && is_verified(group, id);
  });
}

bool Picture::is_missing(const GroupState& group, NodeId member) const {
  return node(member).presence >= Presence::kLost || std::ranges::count(group.cramped, member) > 0;
}

bool Picture::is_extra(const GroupState& group, NodeId member) const {
  const auto is_other_copy = [&](NodeId id) { return id != member && !is_missing(group, id); };
  return group.record.for_images() &&
         std::ranges::count_if(group.final_nodes(), is_other_copy) >= copies;
}

std::vector<NodeId> Picture::returned(const GroupState& group) const {
  std::vector<NodeId> ids =
      pool::unheard_in(group.record, [this](NodeId id) { return node(id).boot; });
  std::erase_if(ids, [this](NodeId id) { return node(id).presence != Presence::kServing; });
  return ids;
}

bool Picture::shares_domain(NodeId id, const std::vector<NodeId>& partners) const {
  return std::ranges::any_of(partners, [&](NodeId partner) {
    return nodes.contains(partner) && node(partner).domain == node(id).domain;
  });
}

Time Picture::failed_to_reach(NodeId id, const std::vector<NodeId>& partners) const {
  Time last = Time::min();
  for (const NodeId partner : partners) {
    const auto found = failed_links.find(std::minmax(id, partner));
    if (found != failed_links.end()) last = std::max(last, found->second);
  }
  return last;
}

std::vector<size_t> Picture::largest_first() const {
  std::vector<size_t> order(groups.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [this](size_t i) { return groups[i].bytes; });
  return order;
}

const NodeState* Picture::find_home(const std::vector<NodeId>& partners, uint64_t bytes,
                                    Claim claim) const {
  const auto rank = [&](const NodeState& node) {
    return std::tuple(failed_to_reach(node.id, partners), node.fill(), node.groups);
  };
  if (claim == Claim::kAmple && ample_room_in(nodes, copies) < bytes) return nullptr;
  const NodeState* best = nullptr;
  for (const auto& [id, node] : nodes) {
    const uint64_t room = claim == Claim::kAll ? node.room : node.ample_room();
    if (!node.takes_groups() || room < bytes) continue;
    if ((best == nullptr || rank(node) < rank(*best)) && !shares_domain(id, partners)) best = &node;
  }
  return best;
}

const NodeState* Picture::find_successor(const GroupState& group, NodeId member) const {
  return find_home(without(group.final_nodes(), member), group.bytes,
                   is_extra(group, member) ? Claim::kAmple : Claim::kAll);
}

std::string Picture::why_homeless(const std::vector<NodeId>& partners) const {
  return find_home(partners, 0) == nullptr
             ? "no other node is up in a failure domain of its own: add one"
             : "no other node has room: add a node, or delete data";
}

void Picture::add_group(const std::vector<NodeId>& members) {
  pb::Group& record = groups.emplace_back().record;
  record.set_for_images(members.size() > copies);
  for (const NodeId id : members) {
    record.add_nodes(id);
    record.add_boots(node(id).boot);
    if (!record.for_images()) ++nodes.at(id).groups;
  }
}

void Picture::add_move(GroupState& group, NodeId from, NodeId to) {
  group.record.add_leaving(from);
  if (const auto old = nodes.find(from); old != nodes.end()) {
    old->second.load -= group.bytes;
    if (!group.record.for_images()) --old->second.groups;
  }
  add_member(group, to);
}

void Picture::add_member(GroupState& group, NodeId to) {
  group.record.set_closed(true);
  group.record.add_joining(to);
  NodeState& home = nodes.at(to);
  home.load += group.bytes;
  if (!group.record.for_images()) ++home.groups;
  expect_copy(group, to, 0);
}

}  // namespace millpond::repair
