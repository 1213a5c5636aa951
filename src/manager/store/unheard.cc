#include "manager/store/unheard.h"

#include <set>

#include "protocol/cluster/level.h"

namespace millpond::manager {

// A node that last ran at a lower one has noted too little on its drive to be asked.
constexpr uint32_t kFirstLevelWithNotes = 5;

std::vector<std::string> unheard_nodes(const pb::Cluster& cluster, std::span<const pb::Node> nodes,
                                       std::span<const meta::Versioned<pb::Group>> groups,
                                       const Sights& sights, bool by_notes) {
  std::set<NodeId> members;
  for (const auto& group : groups) {
    members.insert(group.record.nodes().begin(), group.record.nodes().end());
  }
  std::vector<std::string> names;
  std::set<std::string_view> domains;
  for (const pb::Node& node : nodes) {
    const auto sight = sights.find(node.id());
    const bool is_heard =
        sight != sights.end() &&
        cluster.id() == (by_notes ? sight->second.cluster() : sight->second.copy_cluster());
    if (is_heard || !members.contains(node.id()) || node.level() < kFirstLevelWithNotes) continue;
    names.push_back(node.name());
    domains.insert(node.domain());
  }
  if (domains.size() < cluster.copies()) names.clear();
  return names;
}

}  // namespace millpond::manager
