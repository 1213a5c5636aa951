// Turns a run of log records into whole blocks and patches. Pure logic, which runs off the disk's
// thread.
#pragma once

#include <map>
#include <vector>

#include "host/disk/log_data.h"
#include "host/disk/salvage.h"
#include "protocol/packing/key.h"
#include "protocol/pool/reference.h"
#include "storage/map/extent.h"

namespace millpond::disk {

// What is left of a run of records once the later ones have overwritten the earlier.
struct Survivors {
  TailRecords records;
  Pieces pieces;
  // Blocks that the pieces cover only in part, in order.
  std::vector<uint64_t> partial_blocks;
};

Survivors find_survivors(const std::vector<TailRecord>& records);

struct Batch {
  std::vector<pool::Block> blocks;  // in order, and none of them all zeros
  // Those that are worth a place in the cache, unpacked, each with its index among the blocks.
  std::vector<std::pair<size_t, pool::Block>> cacheable;
  map::Extents zeros;
  std::vector<pool::LoggedRecord> records;  // by pool::Source::record
};

// Every surviving write has its data, and `bases` has what each partial block held before the run.
// Throws kDamaged if that data is no longer what the guest wrote. Every block is packed, if need
// be with the disk's `key`. Records may also have `other_keys`.
Batch assemble(const Survivors& survivors, const std::vector<Remains>& bases,
               const packing::Key& key, packing::Keys other_keys = {});

// The map entries for `batch`, whose blocks fill the segments at `segments` in order.
map::Extents extents_of(const Batch& batch, const std::vector<pool::Address>& segments);

// Where block `index` of a batch went.
inline pool::Address address_of(const std::vector<pool::Address>& segments, size_t index) {
  return segments[index / pool::kMaxSegmentBlocks] + index % pool::kMaxSegmentBlocks;
}

}  // namespace millpond::disk
