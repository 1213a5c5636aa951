// Cluster.loss_finding. Only a reading of all maps finds a segment that no node has, so the
// cluster's record tells managers that have not made one that they must.
#pragma once

#include "protocol/meta/loss_finding.h"
#include "storage/cleaner/cleaner.h"

namespace millpond::repair {

// Does nothing unless a disk or snapshot in `found` has lost data.
Task<> record_loss_finding(meta::Client meta, const cleaner::MapReport& found);

// The cluster's record before a reading of all maps. None if the maps are known to be old.
Task<std::optional<pb::Cluster>> begin_reading_maps(meta::Client meta);

// After a reading of all maps that began under `finding`, if it found no victim. A later one stays.
Task<> clear_loss_finding(meta::Client meta, uint64_t finding, const cleaner::MapReport& found);

}  // namespace millpond::repair
