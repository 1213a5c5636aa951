#include "storage/pool/origin.h"

#include <algorithm>

namespace millpond::pool {
namespace {

// Of a pool's capacity. It stays under the difference at which groups are moved to even nodes out.
constexpr double kMostExtraFill = 0.05;

double usual_fill(const pb::ClusterView& view) {
  double used = 0;
  double capacity = 1;
  for (const pb::NodeView& node : view.nodes()) {
    if (!node.up()) continue;
    used += static_cast<double>(node.pool_used_bytes());
    capacity += static_cast<double>(node.pool_capacity_bytes());
  }
  return used / capacity;
}

}  // namespace

GroupId group_at(Peers& peers, const Nodes& logs) {
  const pb::ClusterView& view = peers.directory().view();
  const double most_fill = usual_fill(view) + kMostExtraFill;
  for (const NodeId id : logs) {
    const pb::NodeView* node = peers.directory().node(id);
    if (node == nullptr || peers.env().now() < peers.health(id).by_value_until ||
        static_cast<double>(node->pool_used_bytes()) >
            most_fill * static_cast<double>(node->pool_capacity_bytes())) {
      return 0;
    }
  }
  absl::InlinedVector<GroupId, 8> found;
  for (const pb::GroupView& listed : view.groups()) {
    const pb::Group& group = listed.group();
    if (!group.closed() && std::ranges::is_permutation(group.nodes(), logs)) {
      found.push_back(group.id());
    }
  }
  return found.empty() ? 0 : found[peers.env().random() % found.size()];
}

}  // namespace millpond::pool
