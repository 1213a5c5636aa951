// Whether a manager that starts has heard enough nodes to trust the store.
#pragma once

#include <map>
#include <span>

#include "protocol/meta/lineage.h"

namespace millpond::manager {

using Sights = std::map<NodeId, pb::Sight>;

// Nodes in `copies` failure domains have each commit in their copies, or with `by_notes` have noted
// it. So while nodes in that many have not said what they remember, the store may lack a commit,
// and this names them. Otherwise it names none.
//
// A node that is in no group has been gone for long, or has just come, and is left out. So is one
// of an earlier release, which says nothing until the store serves.
std::vector<std::string> unheard_nodes(const pb::Cluster& cluster, std::span<const pb::Node> nodes,
                                       std::span<const meta::Versioned<pb::Group>> groups,
                                       const Sights& sights, bool by_notes);

}  // namespace millpond::manager
