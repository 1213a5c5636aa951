// Becoming a disk's owner, and recovering what its last owner left in the log.
#pragma once

#include <deque>
#include <optional>

#include "disk/stack.h"

namespace millpond::disk {

struct Claim {
  meta::Versioned<pb::Disk> disk;
  std::deque<VersionedLayer> layers;  // those of its cuts, then the writable one
  bool needs_recovery = false;        // else it has an open epoch of its own already
};

// Makes this host the owner of `seen`, which `reader` has read. From here the old owner can commit
// nothing. Gives nothing if the records have changed. With `by_operator`, this host is no longer
// barred, and the old owner is barred at once.
Task<std::optional<Claim>> claim(Context& context, meta::Reader& reader,
                                 meta::Versioned<pb::Disk> seen, bool by_operator);

// Fences the old owner, settles the disk's history, and commits a new open epoch. Gives the records
// that are not destaged. Throws kDamaged if acknowledged ones are lost, unless `accept_loss`.
Task<std::vector<log::Record>> recover(Context& context, Tenure& tenure, bool accept_loss);

}  // namespace millpond::disk
