#include "cluster/directory.h"

namespace millpond::cluster {

const pb::NodeView* Directory::node(NodeId id) const {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : found->second;
}

const pb::GroupView* Directory::group(GroupId id) const {
  const auto found = groups_.find(id);
  return found == groups_.end() ? nullptr : found->second;
}

void Directory::update(pb::ClusterView view) {
  if (view.revision() < view_.revision()) return;
  view_ = std::move(view);
  nodes_.clear();
  groups_.clear();
  for (const pb::NodeView& node : view_.nodes()) nodes_[node.node().id()] = &node;
  for (const pb::GroupView& group : view_.groups()) groups_[group.group().id()] = &group;
  changed_.notify_all();
}

}  // namespace millpond::cluster
