// Getting the data of tail records that are no longer in memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "host/disk/ownership.h"
#include "host/disk/tail.h"
#include "storage/pool/trickle.h"

namespace millpond::disk {

using TailRecords = absl::flat_hash_map<Seq, TailRecord>;

// Gives `take` the data of each record that `missing` has the size of, from the log, waiting for
// nodes that are away. Throws kStale if one has been destaged meanwhile, and declares a loss if no
// node can ever produce it. While it asks, it holds that many bytes of `memory`, if there is any.
Task<> fetch_data(Context& context, Ownership& ownership, std::map<Seq, uint64_t> missing,
                  std::function<void(Seq, Bytes)> take, Semaphore* memory = nullptr);

// The same into those of `records` that lack their data.
Task<> load_data(Context& context, Ownership& ownership, TailRecords& records,
                 pool::Trickle& trickle);

}  // namespace millpond::disk
