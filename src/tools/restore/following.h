// Following another site. For each followed tenant, one manager has a host, or itself, pass over
// the bucket again and again. Nothing depends on there being only one: see
// manager/commands/receiving.h.
#pragma once

#include "host/role/service.h"
#include "protocol/admin/client.h"
#include "tools/offsite/access.h"
#include "tools/restore/following.pb.h"
#include "tools/restore/history.h"

namespace millpond::restore {

// Makes this cluster's master key open another site's keys in the bucket, and the tenant's own.
inline constexpr rpc::Method<pb::JoinBucketRequest, pb::JoinedBucket> kJoinBucket{0x0b86};
inline constexpr rpc::Method<pb::FollowRequest, pb::AdminDone> kFollow{0x0b87};
// Of every tenant, if none is named. Gives those that were followed. Their records last, so that a
// promotion can be repeated, until kForgetFollowing.
inline constexpr rpc::Method<pb::FollowRequest, pb::FollowedTenants> kStopFollowing{0x0b88};
inline constexpr rpc::Method<pb::FollowRequest, pb::AdminDone> kForgetFollowing{0x0b8a};
// Has this cluster's tenant take the first id of the one that it is restored from.
inline constexpr rpc::Method<pb::FollowRequest, pb::AdminDone> kAdoptTenant{0x0b8b};
// From now on, each tenant that comes into the bucket is followed too.
inline constexpr rpc::Method<pb::LaterTenantsRequest, pb::AdminDone> kFollowLaterTenants{0x0b8c};
// Looks for those at once, if that has been asked for. Throws if one cannot be followed.
inline constexpr rpc::Method<pb::AdminDone, pb::AdminDone> kFindLaterTenants{0x0b8d};

// Makes the tenant unless it is here, and has it take the id if the choice says so.
Task<> prepare_tenant(admin::Client& admin, std::string tenant, TenantChoice choice);

// A manager's service, which also has tenants' restores done. Where no host may do the work, the
// manager does it, through one of the `hosts` of its machine.
Task<> lead_following(std::optional<bucket::Options> options, std::vector<std::string> hosts,
                      std::vector<std::string> managers, manager::ServiceParts& parts);
// A host's.
Task<> serve_following(std::string host, std::vector<std::string> managers,
                       cluster::Workplace place, rpc::Router& router);

}  // namespace millpond::restore
