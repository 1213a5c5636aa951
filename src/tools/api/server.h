// The HTTP API, which docs/api.md describes. It is a client of the managers, as the command line
// is.
#pragma once

#include <string>
#include <vector>

#include "runtime/rpc/network.h"
#include "tools/api/https.h"

namespace millpond::api {

struct Options {
  Endpoint endpoint;  // its address is empty for no API
  std::vector<std::string> managers;
  int calls_per_second = 0;  // of each tenant
};

// Serves on a thread of its own, so that no heartbeat waits for TLS or JSON. Never returns: if it
// cannot listen it says so in the log.
Task<> serve(rpc::Network& network, Options options);

}  // namespace millpond::api
