// A schedule, as both the API and the command line give it.
#pragma once

#include "protocol/admin/schedules.pb.h"
#include "tools/api/https.h"

namespace millpond::api {

// With disks under the local names of `tenant`, unless that is empty.
Json schedule_json(const pb::Schedule& schedule, const std::string& tenant);

}  // namespace millpond::api
