// Where the ranges of a disk are in the bucket, and arithmetic on lists of them.
#pragma once

#include <span>
#include <vector>

#include "tools/bucket/keyring.h"
#include "tools/bucket/names.h"

namespace millpond::bucket {

// Ranges of a disk, end to end.
struct Pack {
  std::string name;  // empty if it lies within its layer's object
  Id id = 0;
  uint64_t round = 0;
  uint64_t number = 0;
  uint64_t bytes = 0;  // of data
  KeyId key{};
  uint64_t stamp = 0;  // as it was stored: see stamp_of
  Bytes data{};        // only if it has no name
};

struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;
  const Pack* pack = nullptr;  // null for zeros. Its layer owns it
  uint32_t place = 0;          // in the pack's data
  uint32_t age = 0;            // see Layer::bases

  uint64_t end() const { return offset + length; }
  // The part between those offsets of the disk, of which there is some.
  Extent between(uint64_t from, uint64_t to) const;
};

// Ascending, and not overlapping.
using Extents = std::vector<Extent>;

// Each list hides the ones after it.
Extents overlay(std::vector<Extents> lists);
// The parts of `extents` that `mask` covers.
Extents intersect(const Extents& extents, const Extents& mask);
// In runs of exactly `bytes`, but for the last.
std::vector<Extents> cut_up(const Extents& extents, uint64_t bytes);
// Zeros do not count.
uint64_t data_bytes(const Extents& extents);

}  // namespace millpond::bucket
