#include "manager/repair/shortfalls.h"

#include <algorithm>
#include <numeric>

namespace millpond::repair {
namespace {

struct Copy {
  const GroupState* group;
  NodeId drive;
};

struct Machine {
  std::vector<NodeId> drives;
  std::vector<Copy> copies;  // the largest first
};

// A group finds no home only once every node that may take it has less room than its size. This
// spares a large cluster the placing, until it is nearly full.
bool surely_fits(const Picture& picture, const std::string& name, const Machine& machine) {
  const uint64_t largest = machine.copies.front().group->bytes;
  std::map<std::string_view, uint64_t> by_domain;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups() && node.machine != name) {
      by_domain[node.domain] += node.room - std::min(node.room, largest);
    }
  }
  std::vector<uint64_t> rooms;
  rooms.reserve(by_domain.size());
  for (const auto& [domain, room] : by_domain) rooms.push_back(room);
  std::ranges::sort(rooms);
  // The partners may be in the roomiest domains.
  rooms.resize(rooms.size() - std::min<size_t>(rooms.size(), picture.copies - 1));
  uint64_t load = 0;
  for (const Copy& copy : machine.copies) load += copy.group->bytes;
  return load <= std::reduce(rooms.begin(), rooms.end());
}

uint64_t homeless_bytes(const Picture& picture, const Machine& machine) {
  Picture after({}, {});
  after.nodes = picture.nodes;
  for (const NodeId id : machine.drives) after.nodes.at(id).presence = Presence::kLost;
  uint64_t homeless = 0;
  for (const auto& [group, drive] : machine.copies) {
    const std::vector<NodeId> partners = without(group->final_nodes(), drive);
    if (const NodeState* home = after.find_home(partners, group->bytes)) {
      GroupState moved{.bytes = group->bytes};
      after.add_move(moved, drive, home->id);
    } else if (after.find_home(partners, 0) != nullptr) {
      // With no failure domain to spare it would never be rebuilt, however much room there were.
      homeless += group->bytes;
    }
  }
  return homeless;
}

}  // namespace

std::map<NodeId, uint64_t> shortfalls_in(const Picture& picture) {
  std::map<std::string, Machine> machines;
  for (const auto& [id, node] : picture.nodes) {
    if (node.takes_groups()) machines[node.machine].drives.push_back(id);
  }
  for (const size_t index : picture.largest_first()) {
    const GroupState& group = picture.groups[index];
    for (const NodeId id : group.final_nodes()) {
      const NodeState& node = picture.node(id);
      if (node.takes_groups() && group.bytes > 0) {
        machines[node.machine].copies.push_back({&group, id});
      }
    }
  }
  std::map<NodeId, uint64_t> shortfalls;
  for (const auto& [name, machine] : machines) {
    if (machine.copies.empty() || surely_fits(picture, name, machine)) continue;
    if (const uint64_t bytes = homeless_bytes(picture, machine); bytes > 0) {
      for (const NodeId id : machine.drives) shortfalls[id] = bytes;
    }
  }
  return shortfalls;
}

}  // namespace millpond::repair
