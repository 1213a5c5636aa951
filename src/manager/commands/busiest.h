// A day's history of the busiest disks. See protocol/cluster/usage.h.
#pragma once

#include <functional>

#include "manager/commands/context.h"
#include "protocol/admin/tenants.pb.h"

namespace millpond::manager {

Task<pb::BusiestReply> busiest_disks(Context& context, pb::BusiestRequest request);

// While this manager `leads`, it adds what hosts have recorded, and erases what is too old.
Task<> keep_busy_history(Context& context, std::function<bool()> leads);

}  // namespace millpond::manager
