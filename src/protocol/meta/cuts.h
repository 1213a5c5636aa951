// Who needs the snapshots that are still in a disk's log.
#pragma once

#include "protocol/meta/client.h"
#include "protocol/meta/records.pb.h"

namespace millpond::meta {

// How many of the oldest cuts a snapshot or a clone needs. It never rises for the same cuts, since
// a layer that has lost its name and its clones gets no new one. It may read every layer's record.
Task<int> count_needed_cuts(Reader& reader, pb::Disk disk);
// The same as of now, for a host, which may not list the layers.
Task<int> ask_for_needed_cuts(Client meta, pb::Disk disk);

}  // namespace millpond::meta
