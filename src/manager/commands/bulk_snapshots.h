// A snapshot of each of thousands of disks, and their removal: see protocol/admin/bulk.h.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/bulk.h"

namespace millpond::manager {

Task<pb::Outcomes> snapshot_each(Context& context, pb::EachDiskRequest request);
Task<pb::Outcomes> remove_from_each(Context& context, pb::EachDiskRequest request);

// Without those that last only as long as a command, such as one that an import is filling.
Task<std::vector<pb::Disk>> lasting_disks(meta::Reader& reader, pb::ListDisksRequest listing);
// As snapshot_each, for disks that were just seen to lack it. The outcomes are in their order.
// The disks of each VM have one instant. With `freezes`, its guest is frozen for that. If it cannot
// be, the snapshots are taken all the same, and their warnings say why.
Task<pb::Outcomes> snapshot_vms(Context& context, uint64_t intent, std::vector<pb::Disk> disks,
                                std::string snapshot, bool freezes);
// What that disk's snapshot gets. With one id, each would take the first one's receipt for its own.
uint64_t intent_for(DiskId disk, uint64_t intent);

}  // namespace millpond::manager
