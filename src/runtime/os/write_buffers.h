// Memory for one file's direct writes. For one thread.
//
// The kernel pins a write's pages one by one, and gives the device a segment for each stretch that
// is contiguous in physical memory. Part of a huge page is one segment, where the heap gives one
// for every 4 KiB.
#pragma once

#include <array>

#include "runtime/base/bytes.h"

namespace millpond::os {

class WriteBuffers {
 public:
  // Enough for the batches that pile up while a drive stalls, which is when speed matters most.
  static constexpr size_t kHalfBytes = 8 * kMiB;

  WriteBuffers();

  // Uninitialised; `size` is a multiple of kBlockBytes. The halves are carved up in turn, each once
  // all its earlier parts have been dropped. What they cannot give comes from the heap.
  Bytes take(size_t size);

 private:
  std::array<Bytes, 2> halves_;  // the first is being carved
  size_t taken_ = 0;
};

}  // namespace millpond::os
