// What a host needs for a storm.
#pragma once

#include "storm/options.h"

namespace millpond::bench {

// The `memory` with which a host's cache holds all that its desktops read.
uint64_t host_memory_for(const Options& options);

}  // namespace millpond::bench
