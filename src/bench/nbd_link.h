// An NBD connection made with libnbd, so that the storm shares no protocol code with the server.
#pragma once

#include "bench/site.h"

namespace millpond::bench {

// `env` is from os::run. Writes carry FUA wherever the server offers it.
Task<std::unique_ptr<Link>> connect_nbd(Env& env, std::string uri);

}  // namespace millpond::bench
