// The run of ports on which a node process listens: its shards' first, and then two for each drive.
#pragma once

#include <memory>
#include <string>

#include "runtime/io/env.h"

namespace millpond::node {

// Listens `offset` ports after `first`, or on the next that is free. Others learn which from the
// node's records, so only firewalls care.
std::unique_ptr<Listener> listen_in_run(Env& env, const std::string& first, uint32_t offset);

}  // namespace millpond::node
