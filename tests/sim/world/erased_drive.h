// A used drive, for tests of wiping.
#pragma once

#include "runtime/io/blank.h"
#include "sim/world/drive.h"

namespace millpond::sim {

// A drive that is full of `letter`, and has been erased just enough to be formatted.
inline Drive::Image erased_at_both_ends(uint64_t size, char letter) {
  Drive::Image image{.size = size};
  const Bytes block = Bytes::copy(std::string(kBlockBytes, letter));
  for (uint64_t at = kBlankBytes; at < size - kBlankBytes; at += kBlockBytes) {
    image.blocks[at / kBlockBytes] = block;
  }
  return image;
}

}  // namespace millpond::sim
