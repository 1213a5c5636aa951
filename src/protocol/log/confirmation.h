// The small renewal that reads wait for. It has a fixed form, and the log sends it back at once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>

#include "protocol/log/protocol.h"

namespace millpond::log {

// Host to node, on the connection of its renewals, from level 7. It asks for leases as kRenew does.
inline constexpr rpc::Notice<rpc::Raw> kConfirm{0x0340, rpc::kFromCheckedHosts};
// Node to host: the same message, with `boot` and each `is_fenced` filled in.
inline constexpr rpc::Notice<rpc::Raw> kConfirmed{0x0341};

// On the wire: the head, the disks, and a checksum of both.
struct Confirmation {
  // All but `boot` is the host's own, so that it keeps nothing for an answer that may never come.
  struct Head {
    uint64_t requester = 0;  // random, for each of a host's loops
    uint64_t renewal = 0;
    int64_t asked_at_ns = 0;
    NodeId node = 0;
    uint64_t polls = 0;  // 1 if the loop does, for a client that reads one at a time
    std::array<char, kBootIdBytes> boot{};
  };
  struct Disk {
    DiskId id = 0;
    uint32_t term = 0;
    uint32_t is_fenced = 0;
  };

  // Throws kDamaged.
  static Confirmation decode(ByteSpan message);
  Bytes encode() const;

  Head head;
  absl::InlinedVector<Disk, 16> disks;
};

}  // namespace millpond::log
