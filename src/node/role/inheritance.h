// Who a node is when its pool is blank and its log is not.
//
// The log's records count only under the id that their epochs name, so the new pool takes that id.
// To the cluster it is then a very old copy of the lost one, and is compared and filled like any.
#pragma once

#include "node/role/node.h"
#include "protocol/meta/client.h"
#include "runtime/base/ids.h"

namespace millpond::node {

// Puts `mark` for the node's boot in each of its groups. False if one has changed meanwhile.
Task<bool> own_up(meta::Client meta, std::vector<meta::Versioned<pb::Group>> groups, NodeId id,
                  std::string mark);

// Why no partner could fill a blank pool beside the log of node `id`, or empty. Changes nothing.
Task<std::string> lack_of_partners(rpc::Network& network, meta::Client meta, DriveOptions options,
                                   NodeId id);

// The id for a blank pool, or zero if the log is blank too. Waits until each of the node's
// groups has another member with a pool: two blank ones would agree that the group is empty, though
// their devices might only have failed to mount. So it also records in each group that this one is
// blank, which holds until it has been filled. Waits too while the metadata has gone back unasked.
// It never gives up: a pool with another id could not be used with this log.
// A node that is not listed and has never used its log is new, and waits for none of this.
Task<NodeId> inherit_id(rpc::Network& network, meta::Client meta, DriveOptions options);

}  // namespace millpond::node
