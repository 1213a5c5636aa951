// `node replace-log` is for a node's next start. One that is forgotten would let a start months
// later format the empty directory under a late mount, so it lapses if the node goes on running.
#pragma once

#include <functional>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

inline constexpr Duration kReplacementLapses = 10min;

// Runs until cancelled, and acts while `is_mine`.
Task<> end_unused_replacements(meta::Client meta, const Roster& roster, const Liveness& liveness,
                               std::function<bool()> is_mine);

}  // namespace millpond::manager
