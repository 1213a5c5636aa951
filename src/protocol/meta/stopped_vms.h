// Whose saved memory fits a disk. A VM's caches and journals fit only the contents that it left, so
// the record lists the VMs that have let go since the last write. Writes commit nothing: the list
// is void while a writer may have written, and is cleared when that writer lets go.
//
// A VM may have run on from a copy of its memory. So it is listed with none of its stamps, until
// its machine vouches for the one that it was saved with.
//
// The list is there, though it may be empty, from a VM's first stop until the disk is given other
// contents. That is the record of its having run.
#pragma once

#include "protocol/meta/attachments.h"
#include "protocol/meta/client.h"

namespace millpond::meta {

// As the first serial that fits.
inline constexpr uint32_t kNoSerial = UINT32_MAX;

// The process that would be listed for it. Empty if there is none.
const pb::Process& vm_of(const pb::Attachment& attachment);

Processes stopped_vms(const pb::Disk& disk, LastRecord last);
// Those that have opened it since it was last given other contents, as far as it still shows. The
// latest is last.
Processes vms_of(const pb::Disk& disk);
// Whether it has `on-stop --reset`, and a VM or a token has had it since it was given its contents.
bool awaits_reset(const pb::Disk& disk);
// No save fits it any more.
void forget_stops(pb::Disk& disk);
// For an attachment that is ceasing to be active.
void note_stop(pb::Disk& disk, const pb::Attachment& attachment, LastRecord last);
// The disk may have lost writes, so no save fits it, even of a VM that is still recorded as
// running.
void note_doubt(pb::Disk& disk);
// The disk is older than its clients knew it, so none of them may go on, and no save fits it.
void note_went_back(pb::Disk& disk);

// Takes one VM off the lists, or all if none is given. Throws kStale if a snapshot changes
// meanwhile.
Task<> forget_stops_in_snapshots(Client meta, DiskId disk, std::optional<pb::Process> vm = {});

// Makes `stamp` fit. The second, for the record that the first has left, throws as above.
void vouch_for(pb::Disk& disk, const pb::Process& stamp, LastRecord last);
Task<> vouch_in_snapshots(Client meta, pb::Disk disk, pb::Process stamp);

// Whether the file that is being restored is known to be the save that was vouched for: by the
// checksum of its memory, or failing that because nothing has written it since that save.
bool is_same_save(const pb::Process& file, const pb::Process& vouched);

// Until a VM has a stamp of its own, copies of its memory carry the one that it started with. So no
// rollback makes that fit again, unless the VM turns out to have made no copy, or no write.
void note_heir(pb::Disk& disk, const pb::Process& stamp, const pb::Process& heir);
void forget_heir(pb::Disk& disk, const pb::Process& heir);
void roll_back_stops(pb::Disk& disk, const pb::Snapshot& snapshot);

}  // namespace millpond::meta
