// Groups whose nodes have all been wiped or removed. Whether they held anything, only maps and the
// pointers in logs can say.
#pragma once

#include <functional>

#include "manager/commands/context.h"

namespace millpond::manager {

bool has_lost_group(const cluster::Directory& directory);

// Gives such groups new nodes if no disk names a segment that is missing.
Task<> reuse_lost_groups_if_unnamed(Context& context);

// Runs for ever. While there are such groups it does the above now and then.
Task<> reuse_lost_groups_unasked(Context& context, std::function<bool()> is_mine);

}  // namespace millpond::manager
