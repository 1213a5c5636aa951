// Reading around bad sectors. One of them fails a whole read, and should cost only its own block.
#pragma once

#include <algorithm>

#include "runtime/io/env.h"

namespace millpond::drive {

// As File::read_into, but a block that cannot be read becomes zeros. Returns whether all were read.
inline Task<bool> salvage_into(File& file, uint64_t offset, Bytes buffer) {
  // After this many, the first block is read to tell whether the whole drive has failed.
  constexpr int kFailuresInARow = 4;
  if (co_await attempt(file.read_into(offset, buffer))) co_return true;
  bool is_whole = true;
  bool works = buffer.size() > kBlockBytes;
  int failures = 0;
  for (uint64_t at = 0; at < buffer.size(); at += kBlockBytes) {
    Bytes block = buffer.slice(at, kBlockBytes);
    if (works && co_await attempt(file.read_into(offset + at, block))) {
      failures = 0;
      continue;
    }
    std::fill_n(block.mutable_data(), kBlockBytes, 0);
    is_whole = false;
    if (works && ++failures % kFailuresInARow == 0) {
      works = (co_await attempt(file.read(0, kBlockBytes))).has_value();
    }
  }
  co_return is_whole;
}

}  // namespace millpond::drive
