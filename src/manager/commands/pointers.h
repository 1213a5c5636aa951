// A large write is named only by a pointer in its disk's log until it is destaged, so whoever
// judges segments by the maps must first have those pointers put there.
#pragma once

#include <set>

#include "manager/commands/context.h"

namespace millpond::manager {

// Both go through every disk, and then throw if one is down or could not destage.
Task<> map_all_pointers(Context& context);
Task<> map_pointers_to(Context& context, std::set<pool::SegmentId> segments);

}  // namespace millpond::manager
