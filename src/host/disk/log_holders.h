// Which logs hold the blocks of a batch.
#pragma once

#include "host/disk/batch.h"
#include "storage/pool/origin.h"

namespace millpond::disk {

// Takes the batch's records, which are among `survivors`. On any thread.
pool::Origin origin_of(Batch& batch, const Survivors& survivors, const pb::Disk& disk);

// Whether every record of the tail was acknowledged by `copies` members of the disk's last epoch,
// in the boots that it names.
bool keeps_copies(const Tail& tail, const pb::Disk& disk, size_t copies);
// If so, managers need not count on the earlier epochs' other members.
void mark_needless_members(pb::Disk& disk);

}  // namespace millpond::disk
