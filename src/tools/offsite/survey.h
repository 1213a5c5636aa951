// Counts what each tenant has in the bucket, and forgets the notices of disks that have nothing.
#pragma once

#include "tools/offsite/access.h"

namespace millpond::offsite {

// A manager's service.
Task<> keep_surveying(bucket::Options options, manager::ServiceParts& parts);

}  // namespace millpond::offsite
