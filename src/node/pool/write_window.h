// How many blocks a pool has on their way to its device. For one thread.
//
// A log's write waits for all of them, so the window follows the device's speed: it holds what the
// device writes in a few milliseconds.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::poolstore {

class WriteWindow {
 public:
  static constexpr uint64_t kLeastBlocks = 128;
  static constexpr uint64_t kMostBlocks = 8 * kLeastBlocks;

  uint64_t blocks() const { return blocks_; }

  void note_write(uint64_t blocks, Duration took) {
    if (took > kLongestWrite) {
      blocks_ = std::max(blocks_ * 3 / 4, kLeastBlocks);
    } else if (4 * blocks >= blocks_) {  // a shorter one says little of the speed
      blocks_ = std::min(blocks_ + blocks / 4, kMostBlocks);
    }
  }

 private:
  static constexpr Duration kLongestWrite = 3ms;

  uint64_t blocks_ = kLeastBlocks;
};

}  // namespace millpond::poolstore
