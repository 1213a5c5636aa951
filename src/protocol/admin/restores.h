// Restores that a tenant asks for. Call these as those of methods.h.
#pragma once

#include "protocol/admin/restores.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Only the tenant's own: none of an earlier one of its name. It reads the bucket.
inline constexpr rpc::Method<pb::ListPointsRequest, pb::PointList> kListPoints{0x0b90};
// Leaves a job, which managers carry on by themselves. Throws kExists if the name is taken.
inline constexpr rpc::Method<pb::CreateRestoreRequest, pb::RestoreJob> kCreateRestore{0x0b91};
inline constexpr rpc::Method<pb::ListRestoresRequest, pb::RestoreList> kListRestores{0x0b92};

}  // namespace millpond::admin
