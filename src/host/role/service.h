// Work that the program adds to a host, since the simulator could not run it.
#pragma once

#include "protocol/cluster/data_thread.h"

namespace millpond::host {

// It starts on the first loop before the host takes orders, and so may add routes until it first
// suspends. It runs until it is cancelled.
using Service = std::function<Task<>(cluster::Workplace, rpc::Router&)>;

}  // namespace millpond::host
