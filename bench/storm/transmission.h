// NBD's transmission phase, for a connection whose handshake libnbd has made. libnbd takes several
// system calls for each request, and the storm shares its cores with what it measures.
#pragma once

#include "runtime/os/descriptor.h"
#include "storm/site.h"

namespace millpond::bench {

// The socket is a unix one. The server offers FUA, flushes, trims and zeroing, and may send
// structured replies.
std::unique_ptr<Link> transmit_on(Env& env, os::Descriptor socket, uint64_t size);

}  // namespace millpond::bench
