// Letting those who wait for a disk's destage know that it is failing, and why.
#pragma once

#include "host/disk/ownership.h"

namespace millpond::disk {

// Commits it to the disk's record, unless that has one.
Task<> report_obstacle(Ownership& ownership, Error why);

// For a chain that is still being filled. Throws kNoSpace if that has met an obstacle, and kDamaged
// if the disk that fills it is down for a loss.
Task<> require_no_obstacle(meta::Reader& reader, LayerId layer);
// Likewise, if it is still there some seconds later. It stays in the record after its cause has
// gone, until the nodes have noticed that and the owner has tried again.
Task<> require_no_lasting_obstacle(meta::Client meta, LayerId layer);

}  // namespace millpond::disk
