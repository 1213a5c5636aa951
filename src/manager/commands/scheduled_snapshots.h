// Snapshots that a schedule has taken. Unlike a user's, they do not keep their disk from being
// removed: they go to the trash with it, and are erased with it.
//
// They are known by their intents, which follow from their names and disks. So every manager takes
// the same snapshot for one time, and none mistakes a user's of such a name for a schedule's.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// For snapshot_vms.
uint64_t scheduled_intent(std::string_view snapshot);
bool is_scheduled(const pb::Snapshot& snapshot);

// The names of those of the disk's snapshots that must be removed before it: those that are
// protected, offered or cloned, and all others but a schedule's, the one that its last backup took,
// and the one that a standby has received.
Task<std::vector<std::string>> snapshots_in_the_way(Context& context, meta::Reader& reader,
                                                    const pb::Disk& disk);
// Of a disk that has none in the way. Returns whether it had any; some may be left.
Task<bool> erase_scheduled_snapshots(Context& context, meta::Reader& reader,
                                     const meta::Versioned<pb::Disk>& disk);

}  // namespace millpond::manager
