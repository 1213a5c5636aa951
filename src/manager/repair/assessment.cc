#include "manager/repair/assessment.h"

#include <fmt/core.h>
#include "protocol/meta/away.h"

#include <algorithm>
#include <ranges>

#include "manager/repair/plan.h"
#include "manager/repair/shortfalls.h"
#include "manager/repair/third_copies.h"
#include "runtime/base/units.h"
#include "runtime/base/wording.h"
#include "storage/admission/room.h"

namespace millpond::repair {

namespace {

// The groups that fit on no node, but that the cleaner can empty once those that are away are lost.
std::set<GroupId> moved_in_parts(const Picture& present) {
  const auto stays = [&](const GroupState& group) {
    return present.is_whole(group) && std::ranges::all_of(group.record.nodes(), [&](NodeId id) {
             return present.node(id).takes_groups();
           });
  };
  if (std::ranges::all_of(present.groups, stays)) return {};
  Picture picture = present;
  for (auto& [id, node] : picture.nodes) {
    if (node.presence == Presence::kAway) node.presence = Presence::kLost;
  }
  const cleaner::Surplus surplus = surplus_in(std::move(picture));
  uint64_t bytes = 0;
  for (const auto& [id, part] : surplus.bytes) bytes += part;
  // With less room than that the cleaner tries, but no segment need fit.
  if (!surplus.is_urgent || surplus.room < std::min(bytes, pool::kMaxSegmentBlocks * kBlockBytes)) {
    return {};
  }
  const auto ids = std::views::keys(surplus.bytes);
  return {ids.begin(), ids.end()};
}

// Why a member does not count as a copy, and what comes next. Nothing if it does count.
std::optional<Deficit> trouble_with(const Picture& picture, const GroupState& group, NodeId id,
                                    bool moves_in_parts) {
  using enum Deficit::Kind;
  const NodeState& node = picture.node(id);
  const std::vector<NodeId> partners = without(group.final_nodes(), id);
  const bool cramped = std::ranges::count(group.cramped, id) > 0;
  const std::string on = "on " + node.name;
  if (node.presence == Presence::kServing && !cramped) {
    if (!picture.is_verified(group, id) && picture.has_source(group)) {
      return Deficit{kRebuilding, on + " are being compared with its partners' after a restart"};
    }
    if (!picture.is_verified(group, id)) {
      return Deficit{kAbsent, on + " may be old, and its partners are down"};
    }
    // Not with one that is joining, which may be taking its place.
    const auto& present = group.record.nodes();
    if (!picture.shares_domain(id, without({present.begin(), present.end()}, id))) return {};
    return Deficit{kHomeless,
                   on + " share a failure domain with a partner: they move when another has room"};
  }
  const bool is_away = node.presence == Presence::kAway;
  const char* const absence = is_away ? " are out of reach" : " are lost";
  const std::string lost = on + (cramped ? " are missing, with no room there" : absence);
  if (!picture.has_survivor(group)) {
    return Deficit{kAbsent, lost + ", and wait for a partner to return"};
  }
  Deficit rebuilding{kRebuilding, lost + ", and are being rebuilt"};
  if (std::ranges::count(group.record.leaving(), id) > 0) return rebuilding;
  if (picture.is_extra(group, id)) return {};
  if (is_away && node.is_excused) {
    return Deficit{kMaintenance,
                   fmt::format("in {} are out of reach for maintenance", node.domain)};
  }
  if (!moves_in_parts && picture.find_home(partners, group.bytes) == nullptr) {
    return Deficit{
        is_away ? kAbsent : kHomeless,
        fmt::format("{}, and cannot be rebuilt, since {}", lost, picture.why_homeless(partners))};
  }
  return is_away ? Deficit{kAbsent, lost + ", and are rebuilt after the repair delay"} : rebuilding;
}

uint64_t damaged_bytes(const Reports& reports, NodeId node, const GroupState& group) {
  const auto report = reports.find(node);
  if (report == reports.end()) return 0;
  const auto bytes = report->second.damaged_bytes().find(group.record.id());
  return bytes == report->second.damaged_bytes().end() ? 0 : bytes->second;
}

// Whether guests have room now, and would have none on `staying`, even without third copies.
bool would_lack_room(const std::set<NodeId>& staying, const pb::ClusterView& view,
                     const Picture& picture) {
  pool::Takers takers = pool::takers_in(view);
  std::erase_if(takers, [&](const auto* node) { return !staying.contains(node->node().id()); });
  const std::optional<admission::Room> now = admission::Room::of(view);
  std::optional<admission::Room> then = admission::Room::of(view, takers);
  // In a pool that is all but full anyway, `status` allows a stop too.
  if (!now || !then || now->slack() < now->little() / 4) return false;
  then->debt = 0;
  for (const GroupState& group : picture.groups) {
    if (pool::has_third_copy(group.record)) then->free += group.bytes;
  }
  return then->slack() <= 0;
}

}  // namespace

Assessment assess(const pb::ClusterView& view, const Reports& reports) {
  const Picture picture(view, reports);
  const std::set<GroupId> in_parts = moved_in_parts(picture);
  Assessment assessment;
  using enum Deficit::Kind;
  std::map<Deficit, uint64_t> bytes_by_trouble;
  for (const GroupState& group : picture.groups) {
    const auto& members = group.record.nodes();
    if (std::ranges::none_of(members, [&](NodeId id) { return picture.node(id).readable; }) &&
        (group.bytes > 0 || !group.measured)) {
      assessment.available = false;
    }
    if (picture.is_orphaned(group)) {
      bytes_by_trouble[{kOrphaned, "were all on nodes that have been wiped or removed"}] +=
          group.bytes * members.size();
      continue;
    }
    for (const NodeId id : picture.returned(group)) {
      const std::string text =
          fmt::format("may lack data that {} has brought back, and are being compared with it",
                      picture.node(id).name);
      bytes_by_trouble[{kRebuilding, text}] += group.bytes;
    }
    for (const NodeId id : members) {
      if (const auto trouble =
              trouble_with(picture, group, id, in_parts.contains(group.record.id()))) {
        bytes_by_trouble[*trouble] += group.bytes - group.copied_for(id);
      } else if (const uint64_t bytes = damaged_bytes(reports, id, group)) {
        const std::string text =
            fmt::format("on {} have bad blocks, and are mended once a good copy can be read",
                        picture.node(id).name);
        bytes_by_trouble[{kBadBlocks, text}] += bytes;
      }
    }
  }
  for (const auto& [trouble, bytes] : bytes_by_trouble) {
    assessment.degraded_bytes += bytes;
    const std::string amount =
        bytes == 0 ? "groups with no known data " : human_size(bytes) + " of copies ";
    assessment.problems.push_back({trouble.kind, amount + trouble.text});
  }
  if (picture.groups.empty()) {
    assessment.problems.push_back(
        {kHomeless,
         fmt::format("the pool has no groups yet: it needs {} nodes in different failure domains",
                     view.copies())});
  }
  assessment.whole = assessment.problems.empty();
  if (assessment.whole) assessment.shortfalls = shortfalls_in(without_third_copies(picture));
  assessment.splitting = !assessment.shortfalls.empty() && !surplus_in(picture).bytes.empty();
  return assessment;
}

Holdings holdings_of(NodeId node, const pb::ClusterView& view, const Reports& reports) {
  const Picture picture(view, reports);
  const std::set<GroupId> in_parts = moved_in_parts(picture);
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
      return id != node && picture.node(id).readable && picture.is_verified(group, id) &&
             damaged_bytes(reports, id, group) == 0;
    });
    if (std::ranges::count(picture.returned(group), node) > 0) {
      holdings.obstacle =
          "it may have blocks that no other node has. If its drive cannot read them, write again "
          "what `millpond check` names, or give them up by stopping the node first";
      continue;
    }
    if (group.is_moving() || in_parts.contains(group.record.id())) continue;
    const std::vector<NodeId> partners = without(group.final_nodes(), node);
    if (!picture.has_source(group)) {
      holdings.obstacle = "some of its groups have no whole copy on a node that is up";
    } else if (!picture.is_extra(group, node) &&
               picture.find_home(partners, group.bytes) == nullptr) {
      holdings.obstacle = picture.why_homeless(partners);
    }
  }
  return holdings;
}

std::string obstacle_to_stopping(const std::set<std::string>& nodes, const pb::ClusterView& view,
                                 const Reports& reports) {
  const Picture picture(view, reports);
  std::set<NodeId> stopping;
  std::set<NodeId> staying;
  std::set<std::string_view> domains;
  for (const pb::NodeView& each : view.nodes()) {
    const pb::Node& node = each.node();
    if (!picture.node(node.id()).readable) continue;
    if (nodes.contains(node.name())) {
      stopping.insert(node.id());
    } else if (!meta::is_away(node)) {
      staying.insert(node.id());
      if (picture.node(node.id()).takes_groups()) domains.insert(node.domain());
    }
  }
  std::set<std::string> partners;
  bool strands_data = false;
  for (const GroupState& group : picture.groups) {
    const auto& members = group.record.nodes();
    const auto stops = [&](NodeId id) { return stopping.contains(id); };
    const auto is_copy = [&](NodeId id) {
      return staying.contains(id) && picture.is_verified(group, id);
    };
    if (std::ranges::none_of(members, stops) || std::ranges::any_of(members, is_copy)) continue;
    strands_data = true;
    for (const NodeId id : members) {
      if (!stops(id) && picture.nodes.contains(id)) partners.insert(picture.node(id).name);
    }
  }
  if (!partners.empty()) {
    return fmt::format(
        "some data would have no copy within reach: the others are on {}, down, away or not yet "
        "compared",
        *partners.begin() +
            (partners.size() > 1 ? fmt::format(" and {} more", partners.size() - 1) : ""));
  }
  if (strands_data) return "some data would have no copy within reach, since it has no other yet";
  if (stopping.empty()) return {};
  if (domains.size() >= view.copies()) {
    return would_lack_room(staying, view, picture)
               ? "all writes would wait, since the other nodes have no room for them"
               : "";
  }
  return fmt::format(
      "all writes would wait, since each needs {} failure domains that are not drained",
      view.copies());
}

}  // namespace millpond::repair
