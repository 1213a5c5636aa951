// How a host divides its configured memory. docs/dev/memory.md has the table, and what lies outside
// it.
#pragma once

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::disk {

struct Budget {
  // Three quarters of what a host has beyond this go to blocks alone.
  static constexpr uint64_t kEvenlyDivided = kGiB;

  explicit Budget(uint64_t memory)
      : Budget(memory, std::min(memory, (memory + 3 * kEvenlyDivided) / 4)) {}
  Budget(uint64_t memory, uint64_t divided)
      : blocks(divided / 4 + memory - divided),
        pages(divided / 8),
        tails(divided / 4),
        batch(std::min(divided / 32, 32 * kMiB)),
        least_batch(batch / 16),
        cleaning(divided / 64),
        requests(divided / 4) {}

  // For one of that many loops. They share the blocks, the tails, the requests and the batches, and
  // divide the rest.
  Budget among(uint64_t loops) const {
    Budget part = *this;
    part.pages /= loops;
    part.least_batch /= loops;
    part.cleaning /= loops;
    return part;
  }

  // What a storm takes of the shares that are not for blocks.
  uint64_t heap() const { return std::min(tails / 2, 256 * kMiB); }
  // What the cache of blocks never borrows: room for the rest to grow until the cache gives way.
  uint64_t unlent() const { return requests / 2; }
  uint64_t destaging() const { return 2 * batch; }
  // Records on their way from the logs for guests' reads. It comes out of the slack.
  uint64_t fetching() const { return cleaning; }
  // The shortest write that may go straight to the pool. The cleaner would merge smaller segments.
  uint64_t least_straight() const { return std::clamp(tails / 64, kBlockBytes, 512 * kKiB); }

  uint64_t blocks;
  uint64_t pages;
  uint64_t tails;
  uint64_t batch;  // the most that one destage takes
  // What any batch counts as. A small one spends its time waiting for syncs and its commit, so it
  // takes many to fill a pool.
  uint64_t least_batch;
  uint64_t cleaning;
  // NBD requests in flight. An unacknowledged record shares its request's buffer.
  uint64_t requests;
};

}  // namespace millpond::disk
