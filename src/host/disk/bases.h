// Reads what lies under the blocks that a batch covers only in part.
#pragma once

#include <span>
#include <vector>

#include "host/disk/salvage.h"
#include "storage/pool/client.h"

namespace millpond::disk {

// Where the bases of a batch come from.
struct Below {
  Env& env;
  pool::Client& pool;
  const LayerView& view;
  // Blocks that are still as it has them are left unread. So is any block that cannot be read,
  // since that may pass.
  const map::Chain& image;
  Missing missing;
  std::vector<NodeId> given_up;  // see pb::Disk
};

// The contents of `blocks`, which are in order. It works through them a few hundred at a time, and
// lets the loop turn in between. It gives a block up only if it can be neither read nor patched,
// and has had no good copy for some seconds. Throws kStale while a copy of a patch may come back.
Task<std::vector<Remains>> read_bases(const Below& below, std::span<const uint64_t> blocks);

}  // namespace millpond::disk
