// An NBD connection to a unix socket, made on the event loop's own streams. The requests of one
// turn of the loop leave in one system call, and replies arrive with none of their own.
#pragma once

#include "bench/site.h"

namespace millpond::bench {

// `uri` is nbd+unix:///NAME?socket=PATH.
Task<std::unique_ptr<Link>> connect_stream(Env& env, std::string uri);

}  // namespace millpond::bench
