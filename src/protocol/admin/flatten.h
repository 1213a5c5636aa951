// The commands that free clones from their images. Call them as those of methods.h.
#pragma once

#include "protocol/admin/flatten.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Starts or cancels the work, and returns at once. Managers carry it on by themselves.
inline constexpr rpc::Method<pb::FlattenRequest, pb::Outcomes> kFlatten{0x0a20};
inline constexpr rpc::Method<pb::FlattenQuery, pb::FlattenProgress> kFlattenProgress{0x0a21};

}  // namespace millpond::admin
