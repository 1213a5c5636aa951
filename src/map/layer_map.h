// One layer's map: a copy-on-write tree of extent pages in the pool, with a few deltas on top.
#pragma once

#include <memory>

#include "io/env.h"
#include "map/extent.h"
#include "meta/records.pb.h"

namespace millpond::map {

// One thread's bounded memory for pages and views. It outlives every map and chain that uses it.
class PageCache {
 public:
  PageCache(Env& env, pool::BlockSource& source, uint64_t capacity_bytes);
  ~PageCache();

  uint64_t used_bytes() const;
  uint64_t bytes_read() const;  // from the pool, since the start

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// One version of a map. It never changes, and is cheap to make and to copy. Calls that read pages
// throw kStale if a later version has replaced them. A map must outlive the calls made on it.
class LayerMap {
 public:
  LayerMap(PageCache& pages, const pb::Layer& layer);

  // The entries within `range`, clipped to it. Gaps are left to the parent.
  Task<Extents> lookup(BlockRange range) const;

  // The next version, with `changes` laid over this one: as a delta, or folded into the tree.
  Task<LayerMap> apply(Extents changes, pool::SegmentSink& sink) const;

  // Sets the fields of `layer` that hold this version.
  void store_in(pb::Layer& layer) const;

 private:
  struct Version;
  std::shared_ptr<const Version> version_;
};

}  // namespace millpond::map
