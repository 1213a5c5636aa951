// The steps by which a boot set gets into memory and into the file. Each takes a megabyte at most,
// and only one may run at a time. Private to src/host/cache.
//
// They find blocks through the image's own chain, so no desktop's data can reach the file.
#pragma once

#include "host/cache/library.h"

namespace millpond::cache {

// How many blocks a step took from where.
struct Haul {
  uint64_t from_nodes = 0;
  uint64_t from_file = 0;
  uint64_t stored = 0;
};

// Takes about `most` blocks that memory lacks.
Task<Haul> load_some(Library& library, Image& image, uint32_t most);

// Both write one chunk. The first makes room for it if it may, and else sets `file_is_full`. The
// second stores only what memory holds.
Task<Haul> store_some(Library& library, Image& image);
Task<Haul> store_strays(Library& library, Image& image);

}  // namespace millpond::cache
