// What a log asks of a host that has only its own credential: a grant for each term that it names.
#pragma once

#include "protocol/log/protocol.h"
#include "runtime/rpc/connection.h"

namespace millpond::logstore {

// Throws as rpc::forbid.
inline void require_grant(const rpc::Connection& from, DiskId disk, uint32_t term) {
  if (!from.peer_has(log::right_to(disk, term)))
    throw rpc::forbid(from.peer(), "use a disk's log without a grant");
}

// For renewals, surveys and fetches.
void require_grants(rpc::Router& router);

}  // namespace millpond::logstore
