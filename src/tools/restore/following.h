// Following another site. For each followed tenant, one manager has one host pass over the bucket
// again and again. Nothing depends on there being only one: see manager/commands/receiving.h.
#pragma once

#include "host/role/service.h"
#include "tools/offsite/access.h"
#include "tools/restore/following.pb.h"

namespace millpond::restore {

// Makes this cluster's master key open another site's keys in the bucket, and the tenant's own.
inline constexpr rpc::Method<pb::JoinBucketRequest, pb::AdminDone> kJoinBucket{0x0b86};
inline constexpr rpc::Method<pb::FollowRequest, pb::AdminDone> kFollow{0x0b87};
// Of every tenant, if none is named. Gives those that were followed.
inline constexpr rpc::Method<pb::FollowRequest, pb::FollowedTenants> kStopFollowing{0x0b88};

pb::SiteKey to_message(const bucket::TenantKey& key);

// A manager's service.
Task<> lead_following(std::optional<bucket::Options> options, manager::ServiceParts& parts);
// A host's.
Task<> serve_following(std::string host, std::vector<std::string> managers,
                       cluster::Workplace place, rpc::Router& router);

}  // namespace millpond::restore
