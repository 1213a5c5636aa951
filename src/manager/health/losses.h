// Which disks and snapshots need the blocks of which the nodes say that no good copy is left.
#pragma once

#include <set>

#include "manager/commands/context.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

// Nodes remember such segments for as long as they hold them, but only the maps say whether the
// blocks are garbage. So while any are reported, this reads their layers' maps now and then.
class Losses {
 public:
  explicit Losses(Context& context);

  void judge(pb::ClusterStatus& status) const;

 private:
  using Segments = std::set<pool::SegmentId>;

  Segments reported() const;
  Task<> keep_looking();

  Context& context_;
  Segments examined_;
  cleaner::MapReport found_;  // in those
  TaskGroup tasks_;
};

}  // namespace millpond::manager
