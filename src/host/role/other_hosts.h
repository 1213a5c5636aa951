// What a host does for another that has only its own credential.
#pragma once

#include "protocol/meta/client.h"
#include "runtime/rpc/connection.h"

namespace millpond::host {

// Lets them ask for a disk that nobody uses, and read or take one that is migrating to them.
void admit_other_hosts(rpc::Router& router, meta::Client meta);

}  // namespace millpond::host
