// How people are shown the snapshot that a disk was cloned from.
#pragma once

#include "protocol/admin/admin.pb.h"

namespace millpond::admin {

// Follows the name of a snapshot that is gone, since another may have that name now.
inline constexpr std::string_view kRemovedMark = " (removed)";

// Empty if the disk is no clone.
inline std::string parent_text(const pb::DiskInfo& disk) {
  return disk.removed_parent().empty() ? disk.parent()
                                       : disk.removed_parent() + std::string(kRemovedMark);
}

}  // namespace millpond::admin
