// Whether a blank log may be formatted.
//
// Beside a pool that has been in use, it is a replacement or the empty directory under a late
// mount. Only an operator knows which, and writes to a log in that directory would be hidden by the
// mount.
#pragma once

#include "node/role/node.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/meta/client.h"
#include "runtime/rpc/network.h"

namespace millpond::node {

struct BlankLog {
  rpc::Network& network;
  meta::Client meta;
  DriveOptions options;
  std::function<std::unique_ptr<Listener>()> listen;  // at the pool's address
  std::function<void()> on_wait;                      // for an operator
  pb::PoolReport& word;                               // for the node's heartbeats
};

// Waits while the log is blank, the metadata lists the pool's node, and no operator has said that
// the log was replaced; once one has, this formats it. Gives false if either file has changed
// meanwhile, and must be looked at again.
//
// Managers may give no metadata until they have heard from this pool. So it serves its copy of the
// metadata meanwhile, and nothing else.
Task<bool> outlast_blank_log(BlankLog drive);

}  // namespace millpond::node
