// When a member gives up its data for `metadata recover`.
//
// A manager asks for that once it cannot use etcd, and has found the nodes' copy. But the fault may
// be that manager's, so each member looks for itself first.
#pragma once

#include "manager/etcd/member.h"

namespace millpond::etcd {

// Whether a member that was asked under this `id` should: it has not yet, most members are there to
// do the same, and none of `judges` is part of a quorum whose data can be used.
Task<bool> is_fresh_start_due(Env& env, MemberOptions options, uint64_t id,
                              std::vector<MemberAddress> judges);

}  // namespace millpond::etcd
