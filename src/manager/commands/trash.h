// The trash: removed disks that can still be brought back. Such a disk keeps its record, its layers
// and its share of its tenant's quota, under a name that no command and no client can give.
#pragma once

#include "manager/commands/release.h"
#include "protocol/admin/lifecycle.pb.h"

namespace millpond::manager {

Task<pb::TrashList> list_trash(Context& context, pb::ListTrashRequest request);
Task<pb::AdminDone> restore_from_trash(Context& context, pb::TrashRequest request);
Task<pb::AdminDone> purge_from_trash(Context& context, pb::TrashRequest request);
Task<pb::AdminDone> set_trash_time(Context& context, pb::TrashTimeRequest request);

// For how long the disks of that command are to be kept. Zero if they are not.
Task<uint64_t> trash_seconds_for(Context& context, const pb::RemoveRequest& request);
// As try_erase_disk.
Task<bool> try_trash_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          uint64_t seconds, Discarding& discarding);
// Does nothing if its entry is no longer the one that was there at `seen`.
Task<> purge(Context& context, DiskId disk, Revision seen);

// Runs for ever. For the disks that are `mine`, empties their logs, and purges them in time.
Task<> sweep_trash(Context& context, std::function<bool(DiskId)> is_mine);

}  // namespace millpond::manager
