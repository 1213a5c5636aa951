// Whose saved memory fits a disk. A VM's caches and journals fit only the contents that it left, so
// the record lists the VMs that have let go since the last write. Writes commit nothing: the list
// is void while a writer may have written, and is cleared when that writer lets go.
#pragma once

#include "protocol/meta/attachments.h"
#include "protocol/meta/client.h"

namespace millpond::meta {

Processes stopped_vms(const pb::Disk& disk, LastRecord last);
void set_stopped_vms(pb::Disk& disk, Processes processes);
// For an attachment that is ceasing to be active.
void note_stop(pb::Disk& disk, const pb::Attachment& attachment, LastRecord last);
// The disk may have lost writes, so no save fits it, even of a VM that is still recorded as
// running.
void note_doubt(pb::Disk& disk);
// The disk is older than its clients knew it, so none of them may go on, and no save fits it.
void note_went_back(pb::Disk& disk);

// These take one VM off the lists, or all if none is given. The second throws kStale if a snapshot
// changes meanwhile.
void forget_stops(pb::Disk& disk, const std::optional<pb::Process>& vm = {});
Task<> forget_stops_in_snapshots(Client meta, DiskId disk, std::optional<pb::Process> vm = {});

// The VM has run on from any memory that carries a stamp before that of `vm`. The second throws as
// above.
void void_stamps(pb::Disk& disk, const pb::Process& vm);
Task<> void_stamps_in_snapshots(Client meta, DiskId disk, pb::Process vm);

}  // namespace millpond::meta
