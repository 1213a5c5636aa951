// What a process knows of the metadata's past without etcd, and without a copy. An old copy cannot
// show that others have taken its place, so a recovery asks everybody who might know.
//
// A manager keeps its memo in a file. A node's is only what it has been told since it started.
#pragma once

#include "protocol/cluster/memo.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::cluster {

// To a manager, or a node's pool. The request is empty.
inline constexpr rpc::Method<pb::Memo, pb::Memo> kShowMemo{0x0b05};

}  // namespace millpond::cluster
