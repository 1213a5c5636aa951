// What operators ask of a manager about hosts' credentials. Call these through admin::Client.
#pragma once

#include "protocol/admin/credentials.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Adds to or takes from the disks that a host may take unasked, and answers with the rest.
inline constexpr rpc::Method<pb::AllowRequest, pb::Allowance> kAllowHost{0x0ad1};
// Ends every credential that has been issued for the host so far.
inline constexpr rpc::Method<pb::RevokeRequest, pb::AdminDone> kRevokeHost{0x0ad2};

}  // namespace millpond::admin
