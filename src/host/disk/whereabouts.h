// Which logs hold the blocks of a batch.
#pragma once

#include "host/disk/batch.h"
#include "storage/pool/origin.h"

namespace millpond::disk {

// Takes the batch's records, which must still be in `tail`.
pool::Origin origin_of(Batch& batch, const Tail& tail, const pb::Disk& disk);

}  // namespace millpond::disk
