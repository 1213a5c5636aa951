// Making connections, over TCP and unix sockets.
#pragma once

#include "runtime/os/loop.h"

namespace millpond::os {

// As Env::connect. Throws kUnavailable, or kInvalid for a malformed address.
Task<std::unique_ptr<Stream>> connect(Loop& loop, std::string address);

// As Env::listen. Throws kBusy if somebody listens there. A unix socket has a lock file beside it.
std::unique_ptr<Listener> listen(Loop& loop, const std::string& address, const std::string& group);

}  // namespace millpond::os
