// Which disks and snapshots need blocks of which no good copy is left.
#pragma once

#include <set>

#include "manager/commands/context.h"
#include "protocol/admin/receiving.pb.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {

// Nodes remember such segments for as long as they hold them, but only the maps say whether the
// blocks are garbage. So while any are reported, this reads their layers' maps now and then.
//
// No node knows of a segment that all have deleted, as restored metadata may name. So this reads
// all maps if the metadata has ever gone back, and again while it or `check` has found a victim.
// The cluster's record says that one was found, so every manager does that, also after a restart.
// It reads them too once a group has been called whole on the word of a pool that may be old.
class Losses {
 public:
  explicit Losses(Context& context);

  void judge(pb::ClusterStatus& status) const;
  // Those that are known to have lost data.
  std::set<std::string> victims() const;
  Task<pb::LostSnapshots> lost_snapshots(pb::AdminDone request) const;
  // Whether no disk has lost data, and none may have.
  bool are_ruled_out() const;

 private:
  using Segments = std::set<pool::SegmentId>;
  using Unheard = std::set<std::pair<NodeId, GroupId>>;

  Segments reported() const;
  Unheard unheard() const;
  uint32_t leap() const { return context_.overview.directory().view().leap(); }
  Task<> keep_looking();
  Task<> keep_looking_for_missing();
  uint64_t finding() const { return context_.roster.records().cluster.loss_finding(); }
  Task<bool> look_for_missing();
  Task<> keep_looking_at_survivors();

  Context& context_;
  Segments examined_;
  cleaner::MapReport found_;       // in those
  uint32_t examined_leap_ = 0;     // the last after which all maps were read
  uint64_t examined_finding_ = 0;  // likewise
  uint32_t tried_leap_ = 0;        // likewise, though deletion was stopped
  Unheard examined_unheard_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
