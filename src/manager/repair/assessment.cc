#include "manager/repair/assessment.h"

#include <fmt/core.h>

#include <algorithm>

#include "manager/repair/picture.h"
#include "runtime/base/units.h"
#include "runtime/base/wording.h"

namespace millpond::repair {

namespace {

// Why a member does not count as a copy, and what comes next. Empty if it does count.
std::string trouble_with(const Picture& picture, const GroupState& group, NodeId id) {
  const NodeState& node = picture.node(id);
  const std::vector<NodeId> partners = without(group.final_nodes(), id);
  const bool cramped = std::ranges::count(group.cramped, id) > 0;
  if (node.presence == Presence::kServing && !cramped) {
    if (!picture.is_verified(group, id)) {
      return fmt::format(
          picture.has_source(group)
              ? fmt::runtime("on {} are being compared with its partners' after a restart")
              : fmt::runtime("on {} may be old, and its partners are down: start "
                             "them, or `millpond node remove` those that are lost"),
          node.name);
    }
    // Not with one that is joining, which may be taking its place.
    const auto& present = group.record.nodes();
    if (!picture.shares_domain(id, without({present.begin(), present.end()}, id))) return {};
    return fmt::format(
        "on {} share a failure domain with a partner: they move when another has room", node.name);
  }
  const char* const absence = node.presence == Presence::kAway ? "are out of reach" : "are lost";
  const std::string lost =
      fmt::format("on {} {}", node.name, cramped ? "are missing, with no room there" : absence);
  if (!picture.has_source(group)) return lost + ", and wait for a partner to return";
  if (std::ranges::count(group.record.leaving(), id) > 0) return lost + ", and are being rebuilt";
  if (picture.find_home(partners, group.bytes) == nullptr) {
    return fmt::format("{}, and cannot be rebuilt, since {}", lost, picture.why_homeless(partners));
  }
  return lost + (node.presence == Presence::kAway
                     ? ": bring it back, or they are rebuilt after the repair delay"
                     : ", and are being rebuilt");
}

uint64_t flawed_bytes(const Reports& reports, NodeId node, const GroupState& group) {
  const auto report = reports.find(node);
  if (report == reports.end()) return 0;
  const auto bytes = report->second.flawed_bytes().find(group.record.id());
  return bytes == report->second.flawed_bytes().end() ? 0 : bytes->second;
}

// A copy may go to any failure domain but its partners'. So the copies that share partners must fit
// outside those partners' domains, and all of them outside the node itself.
std::map<NodeId, uint64_t> shortfalls_in(const Picture& picture) {
  std::map<std::string_view, uint64_t> room_in;
  uint64_t all_room = 0;
  for (const auto& [id, node] : picture.nodes) {
    if (!node.takes_groups()) continue;
    room_in[node.domain] += node.room;
    all_room += node.room;
  }
  std::map<NodeId, std::map<std::string_view, uint64_t>> bytes_by_partner;
  for (const GroupState& group : picture.groups) {
    const std::vector<NodeId> members = group.final_nodes();
    for (const NodeId id : members) {
      for (const NodeId partner : without(members, id)) {
        bytes_by_partner[id][picture.node(partner).domain] += group.bytes;
      }
    }
  }
  std::map<NodeId, uint64_t> shortfalls;
  for (const auto& [id, node] : picture.nodes) {
    // With no failure domain to spare nothing is ever rebuilt, however much room there is.
    if (!node.takes_groups() || room_in.size() <= picture.copies) continue;
    const auto lack = [](uint64_t bytes, uint64_t room) { return bytes - std::min(bytes, room); };
    const uint64_t elsewhere = all_room - node.room;
    uint64_t shortfall = lack(node.load, elsewhere);
    for (const auto& [domain, bytes] : bytes_by_partner[id]) {
      const auto barred = room_in.find(domain);
      const uint64_t room = lack(elsewhere, barred == room_in.end() ? 0 : barred->second);
      shortfall = std::max(shortfall, lack(bytes, room));
    }
    if (shortfall != 0) shortfalls[id] = shortfall;
  }
  return shortfalls;
}

}  // namespace

Assessment assess(const pb::ClusterView& view, const Reports& reports) {
  const Picture picture(view, reports);
  Assessment assessment;
  std::map<std::string, uint64_t> bytes_by_trouble;
  for (const GroupState& group : picture.groups) {
    const auto& members = group.record.nodes();
    if (std::ranges::none_of(members, [&](NodeId id) { return picture.node(id).readable; }) &&
        (group.bytes > 0 || !group.measured)) {
      assessment.available = false;
    }
    if (picture.is_orphaned(group)) {
      bytes_by_trouble
          ["were all on nodes that have been wiped or removed: bring one back with its "
           "pool, or delete the disks that `millpond check` names and run it again"] +=
          group.bytes * members.size();
      continue;
    }
    for (const NodeId id : picture.returned(group)) {
      bytes_by_trouble[fmt::format(
          "may lack data that {} has brought back, and are being compared with it",
          picture.node(id).name)] += group.bytes;
    }
    for (const NodeId id : members) {
      const std::string trouble = trouble_with(picture, group, id);
      if (!trouble.empty()) bytes_by_trouble[trouble] += group.bytes - group.copied_for(id);
      if (const uint64_t bytes = trouble.empty() ? flawed_bytes(reports, id, group) : 0) {
        bytes_by_trouble[fmt::format(
            "on {} have bad blocks, and are mended once a good copy can be read: see to the nodes "
            "and drives that are down or give errors, and put back any log that is missing",
            picture.node(id).name)] += bytes;
      }
    }
  }
  for (const auto& [trouble, bytes] : bytes_by_trouble) {
    assessment.degraded_bytes += bytes;
    assessment.problems.push_back(fmt::format("{} of copies {}", human_size(bytes), trouble));
  }
  if (picture.groups.empty()) {
    assessment.problems.push_back(
        fmt::format("the pool has no groups yet: it needs {} nodes in different failure domains",
                    view.copies()));
  }
  assessment.whole = assessment.problems.empty();
  assessment.shortfalls = shortfalls_in(picture);
  return assessment;
}

Holdings holdings_of(NodeId node, const pb::ClusterView& view, const Reports& reports) {
  const Picture picture(view, reports);
  Holdings holdings;
  for (const GroupState& group : picture.groups) {
    const auto& members = group.record.nodes();
    if (std::ranges::count(members, node) + std::ranges::count(group.record.joining(), node) == 0 &&
        std::ranges::count(picture.returned(group), node) == 0) {
      continue;
    }
    ++holdings.groups;
    holdings.bytes += group.bytes - group.copied_for(node);
    holdings.sole_groups += std::ranges::none_of(members, [&](NodeId id) {
      return id != node && picture.node(id).readable && picture.is_verified(group, id);
    });
    if (group.is_moving()) continue;
    const std::vector<NodeId> partners = without(group.final_nodes(), node);
    if (!picture.has_source(group)) {
      holdings.obstacle = "some of its groups have no whole copy on a node that is up";
    } else if (picture.find_home(partners, group.bytes) == nullptr) {
      holdings.obstacle = picture.why_homeless(partners);
    }
  }
  return holdings;
}

}  // namespace millpond::repair
