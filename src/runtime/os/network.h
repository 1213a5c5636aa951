// Making connections, over TCP and unix sockets.
#pragma once

#include "runtime/os/loop.h"

namespace millpond::os {

// As Env::connect. Throws kUnavailable, or kInvalid for a malformed address.
Task<std::unique_ptr<Stream>> connect(Loop& loop, std::string address);

// As Env::listen. Throws kBusy if somebody listens there. A unix socket has a lock file beside it.
std::unique_ptr<Listener> listen(Loop& loop, const std::string& address, const std::string& group);

// The bare socket. Unless `segment` is zero, both ends' TCP segments are limited to that.
Task<Descriptor> connect_socket(Loop& loop, std::string address, int segment = 0);
// `take` sees each socket that the listener accepts, and may move it away.
void divert(Listener& listener, std::function<void(Descriptor&)> take);
// Of a TCP connection.
bool is_within_machine(int socket);

}  // namespace millpond::os
