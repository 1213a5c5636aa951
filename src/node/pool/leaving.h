// Dropping the groups that a pool is no longer in.
#pragma once

#include "node/pool/store.h"
#include "protocol/meta/client.h"
#include "storage/pool/peers.h"

namespace millpond::poolstore {

// Returns once a reading of all maps has shown that nobody needs what the node cannot give.
using AwaitUnneeded = std::function<Task<>(NodeId)>;

// Until cancelled.
Task<> drop_groups_left(Store& store, pool::Peers& peers, meta::Client meta, BootId boot,
                        AwaitUnneeded await_unneeded);

}  // namespace millpond::poolstore
