// Making new disks, some to a commit. Each commit leaves a receipt, so that none is made again
// after somebody has removed or renamed it.
#pragma once

#include "manager/commands/lookup.h"

namespace millpond::manager {

struct NewDisks {
  pb::Disk prototype;  // what the disks have in common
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
Task<std::vector<Piece>> unmade_pieces(meta::Reader& reader, const NewDisks& new_disks);

// One round of commits, each of which includes `guard`. Returns whether all were applied, and sets
// `begun` if any was. Throws kNotFound if the snapshot has been removed.
Task<bool> create_pieces(Context& context, meta::Reader& reader, const NewDisks& new_disks,
                         std::vector<Piece> pieces, const meta::Transaction& guard, bool& begun);

// Removes the disks that have been made, except those that anybody has opened or changed since, and
// counts those. No commit that makes them may be able to follow.
Task<size_t> undo_creation(Context& context, const NewDisks& new_disks);

}  // namespace millpond::manager
