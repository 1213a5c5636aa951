// Making new disks, some to a commit. Each commit leaves a receipt, so that none is made again
// after somebody has removed or renamed it.
#pragma once

#include "manager/commands/lookup.h"

namespace millpond::manager {

struct Casting {
  pb::Disk mould;  // what the disks have in common
  std::optional<SeenSnapshot> origin;
  std::vector<std::string> names;
  uint64_t id = 0;  // names its receipts

  size_t pieces() const;
};

// The names that one commit is still to make.
struct Piece {
  size_t index = 0;
  std::vector<std::string> names;
};

// Throws kExists if another command's disk has one of those names.
Task<std::vector<Piece>> unmade_pieces(meta::Reader& reader, const Casting& casting);

// One round of commits, each of which includes `guard`. Returns whether all were applied, and sets
// `begun` if any was. Throws kNotFound if the snapshot has been removed.
Task<bool> cast(Context& context, meta::Reader& reader, const Casting& casting,
                std::vector<Piece> pieces, const meta::Transaction& guard, bool& begun);

// Removes the disks that have been made, except those that anybody has opened or changed since, and
// counts those. No commit of the casting may be able to follow.
Task<size_t> melt_down(Context& context, const Casting& casting);

}  // namespace millpond::manager
