// A pool serves once a manager has named its cluster, which none can while etcd is lost. Until then
// it gives only its copy of the metadata, from which etcd is filled again.
#pragma once

#include "node/history/copy.h"
#include "protocol/cluster/directory.h"
#include "runtime/rpc/network.h"

namespace millpond::node {

// Returns once `directory` has a view, unless that is of another cluster which has no node: a
// manager has then founded it by mistake.
Task<> serve_only_copy(rpc::Network& network, Listener& listener, history::Copy& copy,
                       cluster::Directory& directory);

}  // namespace millpond::node
