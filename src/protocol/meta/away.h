// The time for which an operator wants none of a node's copies rebuilt. Managers' clocks need not
// agree, so one of them counts it down in the node's record.
#pragma once

#include <algorithm>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

// A manager from before 0.8.2 sets only the end, and leaves any earlier count.
inline bool is_counted(const pb::Node& node) { return node.away_counted() == node.away_until(); }

inline bool is_away(const pb::Node& node) {
  return node.away_until() != 0 && (!is_counted(node) || node.away_seconds() != 0);
}

// Up to a minute too many.
inline int64_t seconds_away(const pb::Node& node, int64_t unix_seconds) {
  return is_counted(node) ? node.away_seconds()
                          : std::max<int64_t>(node.away_until() - unix_seconds, 0);
}

inline void set_seconds_away(pb::Node& node, uint32_t seconds) {
  node.set_away_seconds(seconds);
  node.set_away_counted(node.away_until());
}

}  // namespace millpond::meta
