// The groups that writers should leave alone: each is as large as a group should be, and another
// with the same nodes is not. See manager/repair/group_size.h.
#pragma once

#include <string>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"

namespace millpond::pool {

inline bool is_passed_over(const pb::ClusterView& view, GroupId group) {
  const std::string& bits = view.passed_over();
  return group / 8 < bits.size() && (static_cast<uint8_t>(bits[group / 8]) >> group % 8 & 1U) != 0;
}

// `bits` is a ClusterView.passed_over.
inline void pass_over(std::string& bits, GroupId group) {
  if (bits.size() <= group / 8) bits.resize(group / 8 + 1);
  bits[group / 8] = static_cast<char>(static_cast<uint8_t>(bits[group / 8]) | 1U << group % 8);
}

}  // namespace millpond::pool
