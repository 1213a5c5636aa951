// What the pool's bytes are for. It is worked out from each layer's totals, and reads no map.
#pragma once

#include "storage/cleaner/image_layout.h"

namespace millpond::cleaner {

// Bytes of one copy, as stored. A layer's live blocks are taken to compress as its dead ones do.
struct Contents {
  uint64_t images = 0;
  uint64_t desktops = 0;      // layers that disks are filling
  uint64_t snapshots = 0;     // all other layers in use
  uint64_t garbage = 0;       // with the pages of the maps
  uint64_t uncompressed = 0;  // what the first three hold

  uint64_t live() const { return images + desktops + snapshots; }
};

// Nothing unless the census and the segment inventory are whole. They may change while it counts.
Task<std::optional<Contents>> count_contents(Env& env, const Census& census,
                                             const SegmentInventory& segment_inventory,
                                             const ImageLayout& images);

}  // namespace millpond::cleaner
