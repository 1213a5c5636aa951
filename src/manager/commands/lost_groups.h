// Groups whose nodes have all been wiped or removed. Whether they held anything, only maps can say.
#pragma once

#include <functional>

#include "manager/commands/context.h"

namespace millpond::manager {

// Runs for ever. While there are such groups it reads every map now and then, as `check` does, and
// gives them new nodes once no map names a segment that is missing.
Task<> reuse_lost_groups_unasked(Context& context, std::function<bool()> is_mine);

}  // namespace millpond::manager
