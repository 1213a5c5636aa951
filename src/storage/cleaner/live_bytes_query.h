// Asks the nodes how much of each packed segment is live. Blocks differ fiftyfold in size, so a
// count of them says little.
#pragma once

#include "storage/cleaner/liveness.h"
#include "storage/pool/peers.h"

namespace millpond::cleaner {

class LiveBytesQuery {
 public:
  LiveBytesQuery(rpc::Network& network, cluster::Directory& directory)
      : peers_(network, directory) {}

  // Sets the size of each of these segments' uses, unless no node can tell it now.
  Task<> weigh(Tally& tally, const std::vector<pool::SegmentId>& segments);

 private:
  Task<> weigh_in_group(Tally& tally, GroupId group, std::vector<pool::SegmentId> segments);

  pool::Peers peers_;
};

}  // namespace millpond::cleaner
