// An NBD connection made with libnbd, so that the storm shares no protocol code with the server.
#pragma once

#include "storm/site.h"

namespace millpond::bench {

// `env` is from os::run. Writes carry FUA, or are followed by a flush if the server offers only
// that. A link that is destroyed while idle tells the server.
Task<std::unique_ptr<Link>> connect_nbd(Env& env, std::string uri);

// The same, at less CPU: on a plain unix socket to a server that offers all that a Link does,
// libnbd makes only the handshake.
Task<std::unique_ptr<Link>> connect_nbd_lightly(Env& env, std::string uri);

}  // namespace millpond::bench
