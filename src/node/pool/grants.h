// What a pool asks of a host that has only its own credential, before it writes or erases.
#pragma once

#include "protocol/meta/client.h"
#include "runtime/rpc/connection.h"

namespace millpond::poolstore {

void require_grants(rpc::Router& router, meta::Client meta);

}  // namespace millpond::poolstore
