// The managers' changes to the records of following. following.h says what each command does.
#pragma once

#include "manager/commands/context.h"
#include "tools/restore/following.pb.h"

namespace millpond::restore {

// `edit` gives the record as it is to be, or nothing for none. It may be called again.
using FollowingEdit = std::function<std::optional<pb::Following>(std::optional<pb::Following>)>;
Task<> edit_following(manager::Context& context, std::string tenant, FollowingEdit edit);

// Follows those of `tenants` that are new here, if later tenants are still to be followed. Throws
// kExists for one whose name a tenant here has.
Task<> take_up_tenants(manager::Context& context, std::set<std::string> tenants);

Task<pb::AdminDone> follow(manager::Context& context, pb::FollowRequest request);
Task<pb::FollowedTenants> stop_following(manager::Context& context, pb::FollowRequest request);
Task<pb::AdminDone> forget_following(manager::Context& context, pb::FollowRequest request);
Task<pb::AdminDone> adopt_tenant(manager::Context& context, pb::FollowRequest request);

}  // namespace millpond::restore
