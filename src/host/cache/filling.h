// The steps by which a boot set gets into memory and into the file. Each takes a megabyte at most,
// and only one of the warmer's runs at a time. Private to src/host/cache.
//
// They find blocks through the image's own chain, so no desktop's data can reach the file.
#pragma once

#include "host/cache/library.h"

namespace millpond::cache {

// How many blocks a step took from where.
struct FetchCounts {
  uint64_t fetched = 0;  // from nodes or other hosts
  uint64_t from_file = 0;
  uint64_t stored = 0;
};

// Takes about `most` blocks that memory lacks, and stops once `most_fetched` are not in the file.
Task<FetchCounts> load_some(Library& library, Image& image, uint64_t most, uint64_t most_fetched);

// Fetches what neither memory nor the file has of these, as a guest's read would: one that wants
// them meanwhile waits for this. Any number may run at once. What fails is left to the guest.
Task<> load_for_guest(Library& library, Image& image, std::vector<map::BlockRange> ranges);

// Both write one chunk. The first makes room for it if it may, and else sets `file_is_full`. The
// second stores only what memory holds.
Task<FetchCounts> store_some(Library& library, Image& image);
Task<FetchCounts> store_orphans(Library& library, Image& image);

}  // namespace millpond::cache
