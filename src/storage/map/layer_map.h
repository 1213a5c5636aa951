// One layer's map: a copy-on-write tree of extent pages in the pool, with a few deltas on top.
//
// The tree and its deltas are the map's levels. Each is a Tree several times smaller than the one
// below, and hides it. A level that outgrows its share folds a bounded range into the next, so no
// change costs more than a few thousand extents' worth of folding per level, however old the map.
#pragma once

#include <memory>
#include <set>

#include "protocol/meta/records.pb.h"
#include "storage/map/extent.h"
#include "storage/map/page_cache.h"

namespace millpond::map {

// One version of a map. It never changes, and is cheap to make and to copy. Calls that read pages
// throw kStale if a later version has replaced them. A call keeps its version alive.
class LayerMap {
 public:
  // Throws kDamaged.
  LayerMap(PageCache& pages, const pb::Layer& layer);

  // The entries within `range`, clipped to it. Gaps are left to the parent. With no parent, zeros
  // are gaps too.
  Task<Extents> lookup(BlockRange range) const;
  // The same at once, or nothing if a page must be read or the range is long.
  std::optional<Extents> try_lookup(BlockRange range) const;
  // As that, into `found`, which must be empty and whose memory it reuses.
  bool try_lookup(BlockRange range, Extents& found) const;

  // False if it has no entry for any patch.
  bool has_patches() const;

  // Ranges, as zeros, outside which it has no entry. No page is read.
  Extents bounds() const;

  // A range from `first` that is not empty and holds a few thousand extents at most, for walking a
  // map of any size in bounded memory. The last one ends with kAllBlocks.
  Task<BlockRange> next_range(uint64_t first) const;

  // The next version, with `changes` laid over this one. Its new pages go to `sink`, nearly always
  // as one segment, or as none for a few changes.
  Task<LayerMap> apply(Extents changes, pool::SegmentSink& sink) const;

  // Where its pages are.
  Task<std::vector<pool::Address>> pages() const;
  // The same entries, with no page in any of `segments`.
  Task<LayerMap> move_pages(std::set<pool::SegmentId> segments, pool::SegmentSink& sink) const;

  // Sets the fields of `layer` that hold this version. The count of data blocks is exact, except
  // that short overwrites in a large map are not looked up if their pages are not cached. It is
  // then too high until they have been folded.
  void store_in(pb::Layer& layer) const;

 private:
  struct Version;
  class Successor;
  using VersionRef = std::shared_ptr<const Version>;

  explicit LayerMap(VersionRef version) : version_(std::move(version)) {}

  static Task<Extents> lookup(LayerMap map, BlockRange range);
  static Task<BlockRange> next_range(LayerMap map, uint64_t first);
  static Task<LayerMap> apply(LayerMap map, Extents changes, pool::SegmentSink& sink);
  static Task<std::vector<pool::Address>> pages(LayerMap map);
  static Task<LayerMap> move_pages(LayerMap map, std::set<pool::SegmentId> segments,
                                   pool::SegmentSink& sink);

  VersionRef version_;
};

}  // namespace millpond::map
