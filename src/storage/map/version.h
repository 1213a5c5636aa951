// What a LayerMap holds. Private to src/storage/map.
#pragma once

#include "storage/map/layer_map.h"
#include "storage/map/tree.h"

namespace millpond::map {

inline constexpr size_t kMaxLevels = 8;

struct Level {
  Tree tree;
  uint64_t cursor = 0;  // where its next fold starts
};

struct LayerMap::Version {
  Version(PageCache& pages, bool on_parent) : cache(pages), has_parent(on_parent) {}
  Version(const Version&) = delete;
  ~Version() {
    for (const pool::Address& page : retired) cache.forget(PageCache::page_key(page));
  }

  PageCache& cache;
  bool has_parent;
  uint64_t data_blocks = 0;
  uint64_t uncounted_blocks = 0;
  std::vector<Level> levels;  // newest first; none is empty

  // The pages that its successor replaced. They stay cached for as long as this version has
  // readers.
  mutable std::vector<pool::Address> retired;
};

}  // namespace millpond::map
