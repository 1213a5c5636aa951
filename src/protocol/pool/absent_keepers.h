// Nodes that readers do not ask, though their drives may still have a group's segments.
#pragma once

#include <functional>
#include <set>

#include "protocol/cluster/directory.h"
#include "runtime/base/error.h"

namespace millpond::pool {

// Its unheard nodes, and those that have restarted since they were heard: they may have been heard
// on a blank or old pool, while the right one was not mounted.
inline std::vector<NodeId> unheard_in(const pb::Group& group,
                                      const std::function<BootId(NodeId)>& boot_of) {
  std::vector<NodeId> nodes(group.unheard().begin(), group.unheard().end());
  for (const pb::Member& heard : group.heard()) {
    if (boot_of(heard.node()) != heard.boot() && std::ranges::count(nodes, heard.node()) == 0) {
      nodes.push_back(heard.node());
    }
  }
  return nodes;
}

inline std::vector<NodeId> unheard_in(const pb::Group& group, const cluster::Directory& directory) {
  return unheard_in(group, [&](NodeId id) {
    const pb::NodeView* view = directory.node(id);
    return view == nullptr ? BootId() : view->node().boot();
  });
}

// Its members that have been removed or replaced, and the nodes that are or have been unheard.
inline std::set<NodeId> absent_keepers(const pb::Group& group,
                                       const cluster::Directory& directory) {
  std::set<NodeId> absent(group.unheard().begin(), group.unheard().end());
  for (const pb::Member& heard : group.heard()) absent.insert(heard.node());
  for (const NodeId member : group.nodes()) {
    if (directory.node(member) == nullptr) absent.insert(member);
  }
  return absent;
}

// The unheard nodes that have not been removed. What the members lack may come back with them.
inline std::set<NodeId> awaited_keepers(const pb::Group& group,
                                        const cluster::Directory& directory) {
  std::set<NodeId> awaited(group.unheard().begin(), group.unheard().end());
  std::erase_if(awaited, [&](NodeId node) { return directory.node(node) == nullptr; });
  return awaited;
}

// Whether it is for a missing or damaged segment of a group that has such nodes.
inline bool may_come_back(const Error& error) {
  return error.reason() == Error::Reason::kNodeAwaited;
}

}  // namespace millpond::pool
