// The commands of protocol/admin/flatten.h. The work itself is storage/cleaner/flattener.h's.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/flatten.h"

namespace millpond::manager {

Task<pb::Outcomes> flatten_disks(Context& context, pb::FlattenRequest request);
Task<pb::FlattenProgress> flatten_progress(Context& context, pb::FlattenQuery query);

}  // namespace millpond::manager
