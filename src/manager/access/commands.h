// Operators' commands about hosts' credentials, and what `status` says of them.
#pragma once

#include "manager/commands/context.h"
#include "manager/membership/peers.h"
#include "protocol/admin/credentials.h"

namespace millpond::access {

Task<pb::Allowance> allow_host(manager::Context& context, pb::AllowRequest request);
Task<pb::AdminDone> revoke_host(manager::Context& context, pb::RevokeRequest request);

// Of machines that have the cluster's key, and run only a host.
void warn_of_keys(pb::ClusterStatus& status, const manager::Context& context,
                  const manager::Peers& managers);

}  // namespace millpond::access
