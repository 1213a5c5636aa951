// What a map says about a run of blocks.
#pragma once

#include <optional>
#include <vector>

#include "pool/blocks.h"

namespace millpond::map {

struct BlockRange {
  uint64_t first = 0;
  uint64_t count = 0;

  uint64_t end() const { return first + count; }
  bool operator==(const BlockRange&) const = default;
};

// Blocks in consecutive slots of one segment or, with no address, zeros that hide the parent.
struct Extent {
  BlockRange blocks;
  std::optional<pool::Address> address;

  bool operator==(const Extent&) const = default;
};

// Always sorted, and never overlapping.
using Extents = std::vector<Extent>;

}  // namespace millpond::map
