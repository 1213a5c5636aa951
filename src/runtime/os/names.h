// Looking up machines' names. Answers are remembered for the whole process, so a name server that
// is slow or down delays only the first connection to an address.
#pragma once

#include "runtime/os/endpoint.h"
#include "runtime/os/loop.h"

namespace millpond::os {

// Gives at least one. Throws kInvalid for a malformed address, and kUnavailable if the name has
// never been found. An answer that comes after the caller has given up serves the next.
Task<std::vector<Endpoint>> look_up(Loop& loop, std::string address);

}  // namespace millpond::os
