// The slow way to read, after an ordinary read has met a block that is bad on every copy, or that
// has lost sectors.
#pragma once

#include "host/disk/layer_view.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/base/checksum.h"

namespace millpond::disk {

struct Remains {
  Bytes data;  // a block
  pool::Sectors lost = 0;
  bool is_unread = false;     // it stays where it is, under a patch
  pool::Sectors patched = 0;  // what `data` has of an earlier patch, which that one replaces
  uint32_t checksum = millpond::checksum(data);
};

// What to make of a segment that no node has. Only a view that is up to date can say that it is
// lost.
enum class Missing : uint8_t { kStale, kLost };
bool means_lost(const Error& error, Missing missing);

Task<Remains> salvage_block(pool::Client& pool, const LayerView& view, uint64_t block,
                            Missing missing);

// Throws kDamaged if the range has a lost sector.
Task<Rope> salvage_range(Env& env, pool::Client& pool, const LayerView& view, uint64_t offset,
                         uint64_t length, Missing missing);

}  // namespace millpond::disk
