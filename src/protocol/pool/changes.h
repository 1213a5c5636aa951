// How a cleaner follows a pool without listing all of it.
#pragma once

#include "protocol/pool/changes.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::pool {

// The segments that were stored or erased since an earlier call. A group that the node drops on
// leaving it is not told, since its segments live on.
inline constexpr rpc::Method<pb::ChangesRequest, pb::ChangesReply> kChanges{0x0430};

// A page of the segments of some layers, in all of the node's groups.
inline constexpr rpc::Method<pb::ListLayersRequest, pb::ListLayersReply> kListLayers{0x0a42};

}  // namespace millpond::pool
