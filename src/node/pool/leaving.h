// Dropping the groups that a pool is no longer in.
#pragma once

#include "node/pool/store.h"
#include "protocol/meta/client.h"
#include "storage/pool/peers.h"

namespace millpond::poolstore {

// Until cancelled.
Task<> drop_groups_left(Store& store, pool::Peers& peers, meta::Client meta, BootId boot);

}  // namespace millpond::poolstore
