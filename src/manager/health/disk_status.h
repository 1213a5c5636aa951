// What `status` says of the disks.
#pragma once

#include "manager/health/census.h"
#include "manager/health/problems.h"

namespace millpond::manager {

void judge_disks(pb::ClusterStatus& status, const Census::Count& count);

}  // namespace millpond::manager
