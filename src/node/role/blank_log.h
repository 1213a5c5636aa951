// Whether a blank log may be formatted.
//
// Beside a pool that has been in use, it is a replacement or the empty directory under a late
// mount. Only an operator knows which, and writes to a log in that directory would be hidden by the
// mount.
#pragma once

#include "node/role/node.h"
#include "protocol/cluster/cluster.pb.h"
#include "protocol/meta/client.h"

namespace millpond::node {

// True while the log is blank, the metadata lists the pool's node, and no operator has said that
// the log was replaced; once one has, this formats it. For a blank log beside a pool, it first
// waits for the metadata. Managers may wait for the pool's word in turn, so `word` is given its
// node and its sight meanwhile.
Task<bool> must_keep_log_blank(meta::Client meta, DriveOptions options, pb::PoolReport& word);

}  // namespace millpond::node
