// On which nodes a revision may count, and so whose silence may hide one.
//
// Whoever has only some state of the metadata must tell from it who may have a later one. So a
// revision counts only once *voters* in `copies` failure domains have it, or in all of theirs if
// there are fewer. A node becomes a voter only after a state that lists it has counted without it.
// One that is gone and has no data left is *written off*: it is no voter, and nobody waits for it.
//
// Both go by name. A new drive takes the place of a lost one, which older states list as silent.
// Before level 8 the cluster's record names neither, and every node is a voter.
#pragma once

#include <functional>
#include <set>
#include <span>

#include "protocol/meta/lineage.h"

namespace millpond::manager {

using NodeFilter = std::function<bool(const pb::Node&)>;

bool is_voter(const pb::Cluster& cluster, const pb::Node& node);
bool is_written_off(const pb::Cluster& cluster, const pb::Node& node);
// In how many failure domains voters must have a revision.
size_t voters_needed(const pb::Cluster& cluster, std::span<const pb::Node> nodes);

// Whether a later revision than the one with these records could have counted on silent nodes
// alone.
bool may_hide_changes(const pb::Cluster& cluster, std::span<const pb::Node> nodes,
                      const NodeFilter& is_silent);

// Brings the two lists up to date, and returns whether they have changed. The records must have
// counted before the result is stored.
bool review_voters(pb::Cluster& cluster, std::span<const pb::Node> nodes,
                   const NodeFilter& is_gone);

std::set<NodeId> members_of(std::span<const meta::Versioned<pb::Group>> groups);

// From a forced recovery until `resume-deletion`. Release 0.9.0 leaves `passed_over` set then.
bool spares_copies(const pb::Cluster& cluster);
// Null unless a copy in that state may have changes that a forced recovery went without. Nothing
// destroys such a copy but `resume-deletion`.
const pb::PassedOver* passed_over(const pb::Cluster& cluster, const pb::Sight& copy);

}  // namespace millpond::manager
