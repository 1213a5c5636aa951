// A member of a group whose pool was formatted anew, and has not been filled since. It vouches for
// nothing: what it lacks may be on a device that has only failed to mount.
#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/meta/records.pb.h"
#include "runtime/base/ids.h"

namespace millpond::pool {

// Stands in the group's record for the boot in which the member held every segment.
inline constexpr std::string_view kBlankBoot = "blank";

inline bool is_blank_member(const pb::Group& group, NodeId node) {
  const auto place = std::ranges::find(group.nodes(), node) - group.nodes().begin();
  return place < group.boots_size() && group.boots(static_cast<int>(place)) == kBlankBoot;
}

// The node must be a member.
inline void set_boot_of(pb::Group& group, NodeId node, std::string_view boot) {
  const auto place = std::ranges::find(group.nodes(), node) - group.nodes().begin();
  while (group.boots_size() <= place) group.add_boots();
  group.set_boots(static_cast<int>(place), std::string(boot));
}

}  // namespace millpond::pool
