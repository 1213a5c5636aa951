// Which record wrote each byte last.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "runtime/base/ids.h"

namespace millpond::disk {

struct Piece {
  uint64_t offset = 0;
  uint64_t length = 0;
  Seq seq = 0;

  uint64_t end() const { return offset + length; }
  bool operator==(const Piece&) const = default;
};

// Sorted, and never overlapping.
using Pieces = absl::InlinedVector<Piece, 2>;

class Overlay {
 public:
  // Lays `piece` over what is there.
  void add(Piece piece);
  // The pieces within a range, clipped to it.
  Pieces find(uint64_t offset, uint64_t length) const;
  // Drops the pieces within the range of `piece` that are still of its record. Older records
  // must have been removed first.
  void remove(Piece piece);

 private:
  void add_to_tree(Piece piece);
  void find_in_tree(Piece range, Pieces& pieces) const;
  Pieces blocks_touching(uint64_t offset, uint64_t length) const;

  // Pieces of exactly one block, which most writes are. They cover whatever the tree has there.
  absl::flat_hash_map<uint64_t, Seq> by_block_;
  // Keyed by end, so that the first piece to reach past an offset is one search away.
  absl::btree_map<uint64_t, Piece> by_end_;
};

}  // namespace millpond::disk
