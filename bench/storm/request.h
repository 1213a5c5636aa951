// What a desktop can ask of its disk.
#pragma once

#include "storm/pattern.h"

namespace millpond::bench {

enum class Kind : uint8_t { kRead, kWrite, kFlush, kTrim };

struct Request {
  Kind kind = Kind::kRead;
  Range range;
};

inline constexpr size_t kQueueDepth = 16;  // QEMU's limit for one disk

}  // namespace millpond::bench
