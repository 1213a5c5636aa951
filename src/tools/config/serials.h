// The serial of a new credential: see protocol/cluster/serials.h.
#pragma once

#include <optional>

#include "tools/config/config.h"

namespace millpond::config {

// Unix microseconds.
uint64_t clock_serial();
// Nothing if no manager serves.
std::optional<uint64_t> ask_for_serial(const Config& config);
// For when none does. Every later revocation covers it, but so may an earlier one.
uint64_t guess_serial(const Config& config);

}  // namespace millpond::config
