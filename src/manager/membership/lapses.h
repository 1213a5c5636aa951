// Ends what operators have said of a node for a limited time: `node away`, and `node replace`.
// The latter is for a node's next start. If it were forgotten, a start months later could format
// the empty directory under a late mount, so it lapses if the node goes on running.
#pragma once

#include <functional>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

inline constexpr Duration kReplacementLapses = 10min;

// Runs until cancelled, and acts while `is_mine`.
Task<> let_orders_lapse(meta::Client meta, const Roster& roster, const Liveness& liveness,
                        std::function<bool()> is_mine);

}  // namespace millpond::manager
