// Guesses what a boot reads next where no boot set says: the blocks that follow its latest read.
// It is for the first clones of a new image, which would otherwise wait for a node at every read.
// Private to src/host/cache.
#pragma once

#include <array>

#include "host/cache/library.h"

namespace millpond::cache {

class ReadAhead {
 public:
  // Whether any of it was guessed.
  bool note_read(Library& library, const std::shared_ptr<Image>& image, map::BlockRange range);
  // That read is in no boot set, and memory lacks it.
  void note_miss(Library& library, const std::shared_ptr<Image>& image);

 private:
  void guess(Library& library, const std::shared_ptr<Image>& image);

  // A guest reads several files at once. The latest comes first.
  std::array<map::BlockRange, 8> runs_{};
  uint64_t last_read_ = 0;  // in blocks
  bool guessed_ = false;    // since that read
};

}  // namespace millpond::cache
