// Which machines could not be rebuilt if they were lost.
#pragma once

#include "manager/repair/picture.h"

namespace millpond::repair {

// For each drive of such a machine: the bytes of the machine's groups that would find no room.
// It takes a machine's drives away together, and places their groups whole, as a plan would.
std::map<NodeId, uint64_t> shortfalls_in(const Picture& picture);

}  // namespace millpond::repair
