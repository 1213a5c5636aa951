// The time for which an operator wants none of a node's copies rebuilt. Managers' clocks need not
// agree, so one of them counts it down in the node's record.
#pragma once

#include <algorithm>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

inline bool is_away(const pb::Node& node) {
  return node.away_until() != 0 && (!node.has_away_seconds() || node.away_seconds() != 0);
}

// Up to a minute too many. A record from before 0.8.2 has only the end.
inline int64_t seconds_away(const pb::Node& node, int64_t unix_seconds) {
  return node.has_away_seconds() ? node.away_seconds()
                                 : std::max<int64_t>(node.away_until() - unix_seconds, 0);
}

}  // namespace millpond::meta
