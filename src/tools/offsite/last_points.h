// Looks whether each disk's last restore point is still in the bucket, where commands and other
// sites remove points unseen. A disk's lag counts from the newest that is there.
#pragma once

#include "tools/offsite/access.h"

namespace millpond::offsite {

Task<> keep_finding_last_points(bucket::Options options, manager::ServiceParts& parts);

}  // namespace millpond::offsite
