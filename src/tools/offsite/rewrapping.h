// Once the master key has been replaced, has the new one open the bucket, with no wait for a
// backup.
#pragma once

#include "tools/offsite/access.h"

namespace millpond::offsite {

Task<> keep_rewrapping(bucket::Options options, manager::ServiceParts& parts);

}  // namespace millpond::offsite
