// What `status` says of the nodes taken together: copies, failure domains and room.
#pragma once

#include "manager/health/problems.h"
#include "manager/membership/diagnosis.h"
#include "manager/repair/assessment.h"

namespace millpond::manager {

// `status` has its nodes already.
void judge_storage(pb::ClusterStatus& status, const pb::ClusterView& view,
                   const repair::Reports& reports, const Diagnoses& diagnoses,
                   bool has_been_refusing);

}  // namespace millpond::manager
