// A schedule takes a VM's disks at one instant, and their points become whole one by one. Each
// names the others, its *mates*. An instant is whole once the bucket has all of them. A run in
// which the VM was off names none, and is an instant of the disks that it last ran with.
#pragma once

#include <map>
#include <vector>

#include "tools/bucket/point.pb.h"

namespace millpond::bucket {

// The points that one site has written, by their disks' first ids. A mate that is not in it has no
// say.
using PointsByDisk = std::map<uint64_t, std::vector<const pb::RestorePoint*>>;

// Whether a mate has yet to reach that point's instant.
bool awaits_mate(const pb::RestorePoint& point, const PointsByDisk& all);

// The point of the disk's newest whole instant, and then its mates'. Empty if it has none.
std::vector<const pb::RestorePoint*> newest_whole_instant(uint64_t disk, const PointsByDisk& all);

}  // namespace millpond::bucket
