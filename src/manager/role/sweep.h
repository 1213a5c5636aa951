// Erases short-lived records that have been left behind.
#pragma once

#include <functional>
#include <string>

#include "manager/membership/roster.h"
#include "protocol/meta/client.h"

namespace millpond::manager {

// Runs until cancelled. A record under `prefix` lasts at least `life` from its last change.
Task<> sweep(meta::Client meta, const Roster& roster, std::string prefix, Duration life,
             std::function<bool()> leads);

}  // namespace millpond::manager
