// What an NBD server lets its clients hold.
#pragma once

#include "runtime/base/units.h"

namespace millpond::nbd {

struct Limits {
  // For a server whose requests in flight may take `bytes` in all.
  static Limits within(uint64_t bytes) {
    return {.all_own_bytes = bytes / 4, .shared_bytes = bytes / 4};
  }

  // Further clients are turned away.
  size_t connections = 16384;
  // Remote clients that have yet to prove the key. Each has `patience` for all of that: see
  // PreAuthQueue.
  size_t strangers = 256;

  // These apply to reads and to writes separately: see Allowance.
  uint64_t own_bytes = 2 * kMiB + 64 * kKiB;
  // While the connections hold this much as their own, each is down to the least.
  uint64_t all_own_bytes = 64 * kMiB;
  uint64_t least_own_bytes = 68 * kKiB;
  uint64_t borrowed_bytes = 32 * kMiB;
  uint64_t shared_bytes = 64 * kMiB;

  // How long the server waits for a client: for each step of the handshake, and for it to take its
  // last replies. An idle client may stay for ever.
  Duration patience = 10s;
};

}  // namespace millpond::nbd
