// Pool room that no copy can use, since its failure domain takes one copy at most, and the other
// domains are too small for the rest. And where more would be of use.
#pragma once

#include <string>
#include <vector>

#include "protocol/cluster/cluster.pb.h"

namespace millpond::manager {

struct UnusableRoom {
  uint64_t bytes = 0;
  std::vector<std::string> domains;  // a further node in one of these adds no room
};

UnusableRoom unusable_room_in(const pb::ClusterView& view);

// "add drives to ...", with the fewest failure domains whose growth gives guests room. What one
// domain gains alone may be unusable, or all be kept back for its own rebuild.
std::string advice_on_drives(const pb::ClusterView& view);

}  // namespace millpond::manager
