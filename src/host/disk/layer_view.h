// The contents of a stack of layers, at one moment.
#pragma once

#include <optional>

#include "runtime/io/env.h"
#include "storage/map/chain.h"
#include "storage/pool/client.h"

namespace millpond::disk {

// A map and a chain that belong together: a newer chain may lack blocks that only a newer map
// hides. It never changes. Calls throw kStale once cleaning has moved what they need.
struct LayerView {
  std::optional<map::LayerMap> top;
  map::Chain below;
  uint64_t loads = 0;  // how often its owner had read the chain from the metadata

  // Where the data in `range` is. Everything else reads as zeros.
  Task<map::Extents> locate(map::BlockRange range) const;
  // The same at once, if the maps that it needs are cached.
  bool try_locate(map::BlockRange range, map::Extents& extents) const;

  // Where the patches of the blocks in `range` are: see patches.h.
  bool has_patches() const { return (top && top->has_patches()) || below.has_patches(); }
  Task<map::Extents> locate_patches(map::BlockRange range) const;
  bool try_locate_patches(map::BlockRange range, map::Extents& entries) const;

  // Both read for a guest.
  Task<Rope> read(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                  pool::Favour favour = pool::Favour::kNo) const;
  // At once, if all that it needs is cached. It allocates nothing once `scratch` has grown.
  std::optional<Rope> try_read(pool::Client& pool, uint64_t offset, uint64_t length,
                               map::Extents& scratch) const;

 private:
  Task<Rope> read_intact(pool::Client& pool, uint64_t offset, uint64_t length,
                         pool::Favour favour) const;
  Task<Rope> read_patched(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                          pool::Favour favour) const;
  Task<Rope> read_or_salvage(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                             Task<Rope> read) const;
};

// One for each. All must have addresses.
std::vector<pool::Step> steps_of(const map::Extents& extents);

// The bytes of a range, from its extents and all their blocks, in order. Nothing if a block does
// not have its tag.
std::optional<Rope> assemble(std::span<const map::Extent> extents, std::span<pool::SealedRun> runs,
                             uint64_t offset, uint64_t length);

// The blocks that a range of bytes touches.
inline map::BlockRange blocks_of(uint64_t offset, uint64_t length) {
  const uint64_t first = offset / kBlockBytes;
  return {first, ceil_div(offset + length, kBlockBytes) - first};
}

}  // namespace millpond::disk
