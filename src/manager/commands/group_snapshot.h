// A snapshot of several disks at one instant, for callers that have found the disks.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// Each disk is at most four puts of the one commit.
inline constexpr int kMostDisksAtOnce = 24;

struct SnapshotWanted {
  pb::Disk disk;
  std::string name;
  uint64_t intent = 0;
};
// All of them, or none. Each disk comes once.
Task<> snapshot_together(Context& context, std::vector<SnapshotWanted> wanted);

}  // namespace millpond::manager
