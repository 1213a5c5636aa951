// Dropping the groups that a pool is no longer in.
#pragma once

#include "node/pool/store.h"
#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"

namespace millpond::poolstore {

// Until cancelled.
Task<> drop_groups_left(Store& store, cluster::Directory& directory, meta::Client meta);

}  // namespace millpond::poolstore
