// Reads all of this site's restore points at set intervals, and leaves the result for `status`.
#pragma once

#include "tools/offsite/access.h"

namespace millpond::offsite {

// A manager's service. Another manager goes on from the last batch of disks.
Task<> keep_verifying(bucket::Options options, manager::ServiceParts& parts);

}  // namespace millpond::offsite
