#include "manager/store/unheard.h"

#include <set>

#include "manager/store/voters.h"

namespace millpond::manager {

// A node that last ran at a lower one has noted too little on its drive to be asked.
constexpr uint32_t kFirstLevelWithNotes = 5;

std::vector<std::string> unheard_nodes(const pb::Cluster& cluster, std::span<const pb::Node> nodes,
                                       std::span<const meta::Versioned<pb::Group>> groups,
                                       const Sights& sights, bool by_notes) {
  const std::set<NodeId> members = members_of(groups);
  const auto is_unheard = [&](const pb::Node& node) {
    const auto sight = sights.find(node.id());
    const bool is_heard =
        sight != sights.end() &&
        cluster.id() == (by_notes ? sight->second.cluster() : sight->second.copy_cluster());
    return !is_heard && members.contains(node.id()) && node.level() >= kFirstLevelWithNotes;
  };
  std::vector<std::string> names;
  if (!may_hide_changes(cluster, nodes, is_unheard)) return names;
  for (const pb::Node& node : nodes) {
    if (is_unheard(node)) names.push_back(node.name());
  }
  return names;
}

}  // namespace millpond::manager
