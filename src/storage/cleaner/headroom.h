// How much the cleaner may shift onto a node from others. The reserve is lent to it for a moment,
// but survivors stay for good on a node that held no copy of their victim.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "protocol/cluster/directory.h"
#include "storage/cleaner/cleaner.pb.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {

class Headroom {
 public:
  Headroom(Env& env, const cluster::Directory& directory) : env_(env), directory_(directory) {}

  // A view shows this only later.
  void note(const pb::Cleaned& cleaned);
  // In bytes. It leaves what the logs, and the pages of trims, will need to borrow.
  std::map<NodeId, uint64_t> of_each_node();
  // False if orders have been filling a node's reserve, and these victims may be too much for
  // it. Survivors all go one way once a node has stopped, and no view says so at first.
  bool allows(std::span<const Candidate> victims);

 private:
  struct Shift {
    Time at;
    NodeId node = 0;
    int64_t bytes = 0;
  };

  void add(const pb::Segment& segment, int64_t sign);
  void forget_old();
  uint64_t gain_of(const pb::NodeView& node) const;
  uint64_t left_on(const pb::NodeView& node, uint64_t owed) const;

  Env& env_;
  const cluster::Directory& directory_;
  std::deque<Shift> recent_;
  std::map<NodeId, int64_t> gains_;       // their sums
  std::map<NodeId, int64_t> in_reserve_;  // each node's gain since it last had room for destage
};

}  // namespace millpond::cleaner
