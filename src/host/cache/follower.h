// Keeps a short way ahead of one boot that reads its image's set in about the set's order. Private
// to src/host/cache.
//
// Each boot has its own, and waits for no other's fetch, so they keep up however far the nodes are.
// The lead is short, so it needs no room for the whole set, and wastes little if the guest stops.
#pragma once

#include <array>

#include "host/cache/library.h"

namespace millpond::cache {

class Follower {
 public:
  void note_read(Library& library, const std::shared_ptr<Image>& image, map::BlockRange range);
  // Memory lacks that read, which begins in the set's range at `place`. Whether it is near where
  // the guest has just been: one odd read says nothing of where the boot has got to.
  bool note_miss(Library& library, const std::shared_ptr<Image>& image, map::BlockRange range,
                 uint32_t place);

 private:
  struct Track {
    uint32_t place = 0;
    uint32_t reads = 0;  // at places that were each near the last
  };

  bool move_to(uint32_t place);
  void fetch_beyond(Library& library, const std::shared_ptr<Image>& image, uint32_t place);

  // A guest reads in several parts of the set at once. The latest comes first.
  std::array<Track, 4> tracks_{};
  std::vector<bool> asked_;  // by place
  uint64_t starts_ = 0;      // the image's, when those were
  uint64_t used_blocks_ = 0;
  bool has_moved_ = false;  // in order, for the latest read
};

}  // namespace millpond::cache
