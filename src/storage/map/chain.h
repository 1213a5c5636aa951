// Chains of frozen layers, and the views that make a read cost the same at any depth.
#pragma once

#include <map>
#include <memory>

#include "protocol/meta/client.h"
#include "protocol/packing/key.h"
#include "storage/map/layer_map.h"

namespace millpond::map {

// A frozen layer and its ancestors, as they were recorded at one revision. It never changes, and is
// cheap to copy. The default one is empty.
class Chain {
 public:
  // As LayerMap::lookup, over the whole chain. Gaps read as zeros. A call keeps its chain alive.
  Task<Extents> lookup(BlockRange range) const;
  // The same at once, into `found`, which must be empty. False if a page or a view is not cached.
  bool try_lookup(BlockRange range, Extents& found) const;
  // As LayerMap::next_range, for each of its layers.
  Task<BlockRange> next_range(uint64_t first) const;
  // Builds the views that `other` has lately needed, for a chain that is to take its place.
  Task<> prepare_to_replace(Chain other) const;

  // False if none of its layers has an entry for any patch.
  bool has_patches() const;
  // All that its blocks may be encrypted with.
  std::vector<packing::KeyName> keys() const;
  // The part from `layer` down. Empty if that is not one of its layers.
  Chain from(LayerId layer) const;

  struct Difference {
    uint64_t end = 0;  // of what was compared: a start of the range that is not empty
    Extents blocks;    // with no addresses
  };
  // The blocks that either chain has written, patched, zeroed or trimmed since they parted. It
  // reads no map that they share. They may be of different revisions, at each of which its top
  // layer was named.
  Task<Difference> compare(const Chain& other, BlockRange range) const;
  // About how many blocks that would find in all, from the records alone.
  uint64_t distance_from(const Chain& other) const;

  // Whether both have the same layers, each at the same revision.
  bool operator==(const Chain&) const = default;
  // Whether it has an earlier version of any of these layers.
  bool predates(const std::map<LayerId, Revision>& layers) const;

 private:
  friend class Chains;
  class Link;

  std::shared_ptr<const Link> top_;
};

// Makes chains that share their links and views, so that all clones on a host use the same ones.
class Chains {
 public:
  explicit Chains(PageCache& pages);

  // The chain from `layer` down, or the empty one for layer zero, at the reader's revision. Throws
  // kBusy while one of its layers is still being filled from a disk's log, and kStale if `layer` is
  // gone.
  Task<Chain> load(meta::Reader& reader, LayerId layer);

  // `below` with a layer on top that its owner has just finished. Throws kStale if `below` does not
  // start at that layer's parent.
  Chain extend(Chain below, const meta::Versioned<pb::Layer>& layer);

 private:
  friend class Chain::Link;
  struct Registry;

  std::shared_ptr<Registry> registry_;  // links keep it alive
};

}  // namespace millpond::map
