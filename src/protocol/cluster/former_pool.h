// What a node with a blank pool asks a manager. See node/role/succession.h.
#pragma once

#include "protocol/cluster/former_pool.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::cluster {

inline constexpr rpc::Method<pb::FormerPoolQuery, pb::FormerPoolReply> kFormerPool{0x0240};

}  // namespace millpond::cluster
