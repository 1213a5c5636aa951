// Getting the data of tail records that are no longer in memory.
#pragma once

#include <map>

#include "host/disk/tail.h"
#include "host/disk/tenure.h"

namespace millpond::disk {

using TailRecords = std::map<Seq, TailRecord>;

// Fills in the data of `records` from the log, waiting for nodes that are away. Throws kStale if
// one has been destaged meanwhile, and declares a loss if no node can ever produce it.
Task<> load_data(Context& context, Tenure& tenure, TailRecords& records);

}  // namespace millpond::disk
