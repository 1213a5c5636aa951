// What a tenant may see and restore of the bucket. It goes by the tenant's id, not by its name.
#pragma once

#include "protocol/admin/restores.h"
#include "tools/restore/receiver.h"

namespace millpond::restore {

// It blocks.
pb::PointList list_own_points(bucket::Repository& repository, const pb::Tenant& tenant,
                              const pb::ListPointsRequest& request);

// One attempt. It goes on from where another was cut short.
Task<> restore_own_point(const Means& means, pb::RestoreJob job);
// Of the command that finishes the job, in whichever attempt. Its receipt shows that one has.
uint64_t finishing_intent(const pb::RestoreJob& job);

}  // namespace millpond::restore
