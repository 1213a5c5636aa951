// Removes the restore points that their schedules no longer keep, and frees their room.
#pragma once

#include "protocol/admin/schedules.pb.h"
#include "tools/bucket/expiry.h"
#include "tools/offsite/access.h"

namespace millpond::offsite {

// Only points that `site` has written for one of these schedules, and never a disk's newest.
bucket::Points expired_by_schedules(const bucket::Points& points,
                                    const std::vector<pb::Schedule>& schedules, uint64_t site);

// A manager's service. It looks at the bucket after backups have finished.
Task<> keep_expiring(bucket::Options options, manager::ServiceParts& parts);

}  // namespace millpond::offsite
