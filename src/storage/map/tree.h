// One level of a map: a copy-on-write B-tree of extents. Its top page is small enough to be kept in
// the layer's record, and the others are in the pool.
#pragma once

#include "storage/map/page.h"
#include "storage/map/page_writer.h"

namespace millpond::map {

// Changes to a tree: `cleared` loses its entries, and then `added`, which lies within it, goes in.
// Only the ranges of `cleared` count.
struct Edits {
  Extents cleared;
  Extents added;
};

// It never changes, and is cheap to copy. It must outlive the calls made on it.
class Tree {
 public:
  static constexpr size_t kTopLeafRows = 16;
  static constexpr size_t kTopBranchRows = 4;

  // The top of a tree whose new pages may not have been written yet.
  struct Draft {
    uint8_t height = 0;
    Rows rows;
  };

  // Empty if `top` is null.
  Tree(PageCache& cache, PageRef top) : cache_(&cache), top_(std::move(top)) {}

  const PageRef& top() const { return top_; }
  uint64_t extents() const { return top_ ? top_->summary().extents : 0; }
  uint64_t data_blocks() const { return top_ ? top_->summary().data_blocks : 0; }

  // The entries within `range`, clipped to it.
  Task<Extents> lookup(BlockRange range) const;
  // Appends the same to `found`, or returns false if a page is not in the cache.
  bool try_lookup(BlockRange range, Extents& found) const;

  // The end of a range that starts at `from`, is not empty, and holds about `extents` extents or
  // fewer.
  Task<uint64_t> reach(uint64_t from, uint64_t extents) const;

  // The rows that point at its pages in the pool. No leaf is read.
  Task<Rows> pages() const;

  // Rewrites the pages that `edits` touch. Those that they clear entirely are not read.
  Task<Draft> update(Edits edits, PageWriter& writer) const;

 private:
  class Update;

  bool try_lookup(const Page& page, BlockRange range, Extents& found) const;
  // The pages of `height` that `rows` point at.
  Task<std::vector<PageRef>> load(uint8_t height, Rows rows) const;

  PageCache* cache_;
  PageRef top_;
};

}  // namespace millpond::map
