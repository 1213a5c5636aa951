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
  bool has_pointers = false;
  uint64_t bytes_in_log = 0;  // of the records that lack their data
  bool are_read_back = true;  // if not, whole blocks are not worth a place in the cache
};

Survivors find_survivors(std::vector<TailRecord> records);

struct Batch {
  std::vector<pool::Block> blocks;  // in order, and none of them all zeros
  std::vector<uint32_t> places;     // of each of them, among all the slots of the batch's segments
  // Those that are worth a place in the cache, unpacked, each with its index among the blocks.
  std::vector<std::pair<size_t, pool::Block>> cacheable;
  map::Extents zeros;
  std::vector<pool::LoggedRecord> records;  // by pool::Source::record
  uint64_t own_bytes = 0;                   // of data that the tail does not hold too
};

// Every surviving write has its data, and `bases` has what each partial block held before the run.
// Throws kDamaged if that data is no longer what the guest wrote. Every block is packed, if need
// be with the disk's `key`. Records may also have `other_keys`.
Batch assemble(const Survivors& survivors, const std::vector<Remains>& bases,
               const packing::Key& key, packing::Keys other_keys = {});

// The blocks of each segment. Those of `batch` keep only their tags.
std::vector<std::vector<pool::Block>> take_segments(Batch& batch);

// The map entries for `batch`, once those are at `segments`.
map::Extents extents_of(const Batch& batch, const std::vector<pool::Address>& segments);

// Where block `index` of a batch went.
inline pool::Address address_of(const Batch& batch, const std::vector<pool::Address>& segments,
                                size_t index) {
  const uint32_t place = batch.places[index];
  return segments[place / pool::kMaxSegmentBlocks] + place % pool::kMaxSegmentBlocks;
}

}  // namespace millpond::disk
