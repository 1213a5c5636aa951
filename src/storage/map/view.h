// Which layer of a chain owns each block of one window of the disk. It never changes.
#pragma once

#include <memory>
#include <vector>

#include "storage/map/extent.h"
#include "storage/map/page_cache.h"

namespace millpond::map {

// Layers go by their depth. The oldest has depth zero, and owns whatever no other layer does: so
// building a view never reads its map, which is commonly the large one.
class View : public Cached {
 public:
  static constexpr uint64_t kWindowBlocks = 8192;

  struct Run {
    BlockRange blocks;
    uint32_t owner = 0;
  };

  static BlockRange window_of(uint64_t block) {
    return {round_down(block, kWindowBlocks), kWindowBlocks};
  }

  // Everything belongs to the oldest layer.
  View() : runs_(1) {}
  // `below`, with `extents` of its window given to `owner`.
  View(const View& below, const Extents& extents, uint32_t owner);

  size_t memory_bytes() const override { return sizeof(View) + runs_.capacity() * sizeof(Packed); }

  // The longest run with one owner that starts at `block`.
  Run run_from(uint64_t block) const;

 private:
  struct Packed {
    uint32_t start : 13;  // within the window
    uint32_t owner : 19;
  };

  std::vector<Packed> runs_;  // each lasts until the next; the first starts at zero
};

using ViewRef = std::shared_ptr<const View>;

}  // namespace millpond::map
