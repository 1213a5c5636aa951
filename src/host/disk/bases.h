// Reads what lies under the blocks that a batch covers only in part.
#pragma once

#include <span>
#include <vector>

#include "host/disk/salvage.h"
#include "storage/pool/client.h"

namespace millpond::disk {

// The contents of `blocks`, which are in order. It works through them a few hundred at a time, and
// lets the loop turn in between. It gives a block up only after some seconds without a good copy.
// Blocks that are still as `image` has them are left unread.
Task<std::vector<Remains>> read_bases(Env& env, pool::Client& pool, const LayerView& view,
                                      const map::Chain& image, std::span<const uint64_t> blocks,
                                      Missing missing);

}  // namespace millpond::disk
