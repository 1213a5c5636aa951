// The room that a log has promised to hosts' links. Belongs to the log's thread.
//
// A record that has its number cannot be refused, so hosts number one only within such a promise.
// Each link gets an even part of half the free room, which is not counted, since most of it goes
// unused. One that needs more asks for it, and that is counted until its next request.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/log/space.h"
#include "protocol/log/protocol.h"

namespace millpond::logstore {

class Reservations {
 public:
  // How much the link may number after `request`, in place of what it was promised before.
  uint64_t renew(const pb::RoomRequest& request, Space::Room room, Time now);
  // What a host has appended since it last released anything.
  uint64_t& unreleased(SessionId session, Time now);

 private:
  struct Reservation {
    uint64_t bytes = 0;
    Time until;
  };

  void forget_expired(Time now);

  absl::flat_hash_map<uint64_t, Reservation> by_link_;
  uint64_t bytes_ = 0;  // of all
  absl::flat_hash_map<SessionId, Reservation> unreleased_;
  Time next_sweep_;
};

}  // namespace millpond::logstore
