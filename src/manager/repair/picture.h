// One manager's hints about nodes and groups, put together for deciding what to do.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "manager/repair/assessment.h"
#include "protocol/pool/image_groups.h"
#include "runtime/io/scheduler.h"

namespace millpond::repair {

enum class Presence : uint8_t {
  kServing,
  kAway,  // down, but not yet for long enough to be replaced
  kLost,  // down for too long, or its pool has failed; its copies may still be good
  kGone,  // wiped or removed
};

struct NodeState {
  NodeId id = 0;
  Presence presence = Presence::kGone;
  bool readable = false;    // true of a failed pool that is still up
  bool is_overdue = false;  // so its partners no longer wait to be compared with it
  bool draining = false;
  bool ails = false;        // or has lately, so it is given nothing merely to even out the pools
  bool is_excused = false;  // an operator has taken it out for maintenance
  std::string name;
  std::string domain;
  std::string machine;  // the same for drives that stop together
  BootId boot;
  uint64_t capacity = 0;
  uint64_t destage_room = 0;
  uint64_t room = 0;    // for repair, once the moves under way have finished
  uint64_t load = 0;    // the bytes of its groups, likewise
  uint32_t groups = 0;  // likewise, without those for images
  uint32_t incoming = 0;

  bool takes_groups() const { return presence == Presence::kServing && !draining; }
  uint64_t ample_room() const;
  double fill() const { return static_cast<double>(load) / static_cast<double>(capacity); }
};

struct GroupState {
  pb::Group record;
  Revision revision = 0;
  uint64_t bytes = 0;            // of one copy
  bool measured = false;         // some member has reported them
  std::vector<uint64_t> copied;  // by each joining node so far
  std::vector<NodeId> cramped;   // members that are yet to catch up, and have no room to

  bool is_moving() const { return !record.joining().empty(); }
  bool is_growing() const { return is_moving() && record.leaving().empty(); }
  // The members once the move under way, if any, has finished.
  std::vector<NodeId> final_nodes() const;
  // How much the node that replaces `member` has already.
  uint64_t copied_for(NodeId member) const;
};

// When a node last could not copy from another, by their ids, the lower first.
using FailedLinks = std::map<std::pair<NodeId, NodeId>, Time>;

// Sets of `copies` nodes.
using Pairs = std::set<std::set<NodeId>>;

// How much of a node's room a copy may take.
enum class Claim : uint8_t { kAll, kAmple };

class Picture {
 public:
  // `overdue` has the nodes that have been down for longer than the repair delay.
  Picture(const pb::ClusterView& view, const Reports& reports,
          const std::set<NodeId>& overdue = {});

  // A node that is not registered is gone.
  const NodeState& node(NodeId id) const;

  int registered_members(const GroupState& group) const;
  // Whether every member is gone, or came back with a blank pool that has not been filled since.
  bool is_orphaned(const GroupState& group) const;
  // Whether the member is known to hold every committed segment, in its present boot.
  bool is_verified(const GroupState& group, NodeId member) const;
  // Whether a member can be read whose pool is not blank. It may be an old copy.
  bool has_survivor(const GroupState& group) const;
  // Whether one of those is verified, or else no other member is still waited for.
  bool has_source(const GroupState& group) const;
  // Whether every member serves, and is verified.
  bool is_whole(const GroupState& group) const;
  // Whether the member has lost its copy, and is not going to get it back.
  bool is_missing(const GroupState& group, NodeId member) const;
  // Whether it is a third member, and no other is missing.
  bool is_extra(const GroupState& group, NodeId member) const;
  // The unheard nodes that serve again, with which the members are yet to be compared.
  std::vector<NodeId> returned(const GroupState& group) const;

  // Indexes of `groups`. The large ones must be placed while nodes still have room for them.
  std::vector<size_t> largest_first() const;
  // The emptiest node that could join `partners` with `bytes`, in a failure domain of its own.
  // Those that have failed to reach one of them come last, the longest ago first.
  const NodeState* find_home(const std::vector<NodeId>& partners, uint64_t bytes,
                             Claim claim = Claim::kAll) const;
  // Likewise, for a node to take the place of `member`.
  const NodeState* find_successor(const GroupState& group, NodeId member) const;
  // Why find_home gives nothing, for an operator.
  std::string why_homeless(const std::vector<NodeId>& partners) const;
  bool shares_domain(NodeId id, const std::vector<NodeId>& partners) const;
  // Time::min() if it has not.
  Time failed_to_reach(NodeId id, const std::vector<NodeId>& partners) const;

  // These keep the picture in step with what is being planned.
  // A group with a member more than `copies` is for images.
  void add_group(const std::vector<NodeId>& members);
  void add_member(GroupState& group, NodeId to);
  void add_move(GroupState& group, NodeId from, NodeId to);

  uint32_t copies = 0;
  // Of one copy: what guests may still write once the rebuilds have finished, and could at most.
  uint64_t guest_room = 0;
  uint64_t guest_capacity = 0;
  // Likewise, for third copies. They make way for a rebuild, so they may use the room kept for one.
  uint64_t ample_room = 0;
  bool wants_third_copies = false;
  std::map<NodeId, NodeState> nodes;
  std::vector<GroupState> groups;
  FailedLinks failed_links;
  Pairs pairs_in_use;  // as hosts' first choices of logs

 private:
  void expect_copy(GroupState& group, NodeId joining, uint64_t copied);
};

std::vector<NodeId> without(std::vector<NodeId> nodes, NodeId node);

}  // namespace millpond::repair
