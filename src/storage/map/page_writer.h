// Turns rows into the new pages of one version of a map, in as few segments as hold them.
#pragma once

#include "storage/map/page.h"

namespace millpond::map {

// A page has a provisional address, in layer zero, until its segment is written. Written pages go
// into the cache. One call at a time.
class PageWriter {
 public:
  PageWriter(PageCache& cache, pool::SegmentSink& sink) : cache_(cache), sink_(sink) {}

  // Packs `rows` into pages of `height`, evenly filled, and returns the rows that point at them.
  Task<Rows> pack(uint8_t height, Rows rows);
  // Writes the pages that are still waiting.
  Task<> flush();
  // Replaces the provisional addresses of pages that have been written.
  void resolve(std::span<Row> rows) const;

  // Notes a page that the new version does not use.
  void retire(pool::Address page) { retired_.push_back(page); }
  std::vector<pool::Address> take_retired() { return std::move(retired_); }

 private:
  PageCache& cache_;
  pool::SegmentSink& sink_;
  std::vector<pool::Block> waiting_;
  std::vector<pool::Address> written_;  // by the counter of a provisional address
  std::vector<pool::Address> retired_;
};

}  // namespace millpond::map
