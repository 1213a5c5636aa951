// How a host divides its configured memory. docs/memory.md has the table, and what lies outside it.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::disk {

struct Budget {
  explicit Budget(uint64_t memory)
      : blocks(memory / 4),
        pages(memory / 8),
        tails(memory / 4),
        batch(std::min(memory / 32, 32 * kMiB)),
        cleaning(memory / 64),
        requests(memory / 4) {}

  uint64_t destaging() const { return 2 * batch; }

  uint64_t blocks;
  uint64_t pages;
  uint64_t tails;
  uint64_t batch;  // the most that one destage takes
  uint64_t cleaning;
  // NBD requests in flight. An unacknowledged record shares its request's buffer.
  uint64_t requests;
};

}  // namespace millpond::disk
