#include "storage/pool/origin.h"

#include <algorithm>

#include "protocol/cluster/impairment.h"
#include "protocol/pool/passed_over.h"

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

bool is_welcoming(Peers& peers, NodeId id, double most_fill) {
  const pb::NodeView* node = peers.directory().node(id);
  return node != nullptr && cluster::stores_well(*node) &&
         static_cast<double>(node->pool_used_bytes()) <=
             most_fill * static_cast<double>(node->pool_capacity_bytes());
}

uint64_t blocks_held(Peers& peers, const Origin& origin, const pb::Group& group) {
  uint64_t blocks = 0;
  for (const NodeId node : group.nodes()) {
    const Origin::Log* log = origin.log_of(node);
    if (log != nullptr && peers.env().now() >= peers.health(node).by_value_until) {
      blocks += log->blocks;
    }
  }
  return blocks;
}

}  // namespace

const Origin::Log* Origin::log_of(NodeId node) const {
  const auto found = std::ranges::find(logs, node, &Log::node);
  return found == logs.end() ? nullptr : &*found;
}

GroupId group_at(Peers& peers, const Origin& origin) {
  const pb::ClusterView& view = peers.directory().view();
  const double most_fill = usual_fill(view) + kMostExtraFill;
  const auto welcomes = [&](NodeId node) { return is_welcoming(peers, node, most_fill); };
  uint64_t most_held = kLeastReferences;
  absl::InlinedVector<GroupId, 8> found;
  for (const pb::GroupView& listed : view.groups()) {
    const pb::Group& group = listed.group();
    const uint64_t held = blocks_held(peers, origin, group);
    if (held < most_held || group.closed() || group.for_images() ||
        is_passed_over(view, group.id()) || !std::ranges::all_of(group.nodes(), welcomes)) {
      continue;
    }
    if (std::exchange(most_held, held) < held) found.clear();
    found.push_back(group.id());
  }
  return found.empty() ? 0 : found[peers.env().random() % found.size()];
}

}  // namespace millpond::pool
