// Whether the cluster can do without the pool that a node had before a blank one.
#pragma once

#include "manager/health/losses.h"
#include "protocol/cluster/former_pool.h"

namespace millpond::manager {

Task<pb::FormerPoolReply> judge_former_pool(Context& context, const Losses& losses,
                                            pb::FormerPoolQuery query);

}  // namespace millpond::manager
