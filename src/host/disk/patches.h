// When a clone writes a part of one of its image's blocks, destage stores that part as a patch, and
// reads nothing. So it does over any block that it fails to read. A read lays the patch over the
// block.
//
// A patch is an entry like any other, under a number of its own, so the cleaner moves, merges and
// drops it unawares. That is right as long as:
// - a patch is made only over data, and has all that is left of the patch that it replaces;
// - whatever gives a block a new entry hides its patch in the same change.
#pragma once

#include <span>
#include <vector>

#include "host/disk/layer_view.h"
#include "protocol/pool/lost_sectors.h"

namespace millpond::disk {

struct Patch {
  uint64_t block = 0;
  pool::Sectors lacking = 0;
  Bytes data;  // a block

  // Onto bytes that lie at `offset` on the disk.
  void lay_over(std::span<uint8_t> bytes, uint64_t offset) const;
};
using Patches = std::vector<Patch>;

// Those that `entries` name. The first two are for a guest. The last two throw kDamaged.
bool try_read_patches(pool::Client& pool, const map::Extents& entries, Patches& patches);
Task<Patches> read_patches(pool::Client& pool, map::Extents entries);
Task<Patches> fetch_patches(pool::Client& pool, map::Extents entries);

// A copy of `data`, which lies at `offset` on the disk.
Bytes with_patches(const Rope& data, uint64_t offset, const Patches& patches);

// `changes`, and zeros over the patches of the blocks that they replace.
Task<map::Extents> hide_patches(map::PageCache& pages, const LayerView& view, map::Extents changes);

}  // namespace millpond::disk
