// Staging a host that misses what the cleaner does.
#pragma once

#include "protocol/meta/keys.h"
#include "sim/cluster/cluster.h"

namespace millpond::host {

// Has a host that is cut off miss the cleaner's moves. The cleaner would wait for one that it knew
// of, unless the pool needed the room.
inline void hide_from_cleaner(sim::Cluster& cluster, const sim::Process& host) {
  pb::CommitRequest request;
  request.add_erases((meta::hosts() / host.name()).text);
  cluster.store().commit_now(request);
}

}  // namespace millpond::host
