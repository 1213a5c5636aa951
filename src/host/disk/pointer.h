// A pointer is the log record of a write whose blocks went straight to the pool. Here is its
// format, and how reads and destage follow one. docs/dev/formats/log.md has the layout.
#pragma once

#include "host/disk/batch.h"

namespace millpond::disk {

// `stored` says, for each block from `offset` on, whether it is the next of `segment`. The others
// are zeros.
log::Record make_pointer(uint64_t offset, pool::Address segment, const std::vector<bool>& stored);
// An extent for every block of its range. Throws kDamaged.
map::Extents follow_pointer(const log::Record& pointer);

LayerId layer_of_pointer(const log::Record& pointer);

// Copies a piece of a pointer's write out of the pool.
Task<> read_pointed(pool::Client& pool, const TailRecord& record, Piece piece, uint8_t* to);

// Finds where a batch must end. A pointer's blocks are never read to be destaged, so a record that
// changes a part of one waits for the next batch, and finds that block in the map.
class PointedBlocks {
 public:
  // False if `record` cannot share a batch with those that have been added.
  bool try_add(const TailRecord& record);

 private:
  Overlay pointed_;
};

// Takes the pointers out of `survivors`, and gives the map's entries for what is left of them.
map::Extents take_pointers(Survivors& survivors);

}  // namespace millpond::disk
