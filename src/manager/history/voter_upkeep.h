// Keeps the cluster's record of who is a voter and who is written off: see manager/store/voters.h.
#pragma once

#include <functional>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

// Runs until cancelled, and acts while `is_mine`.
Task<> keep_voters(meta::Client meta, Roster& roster, const Liveness& liveness,
                   std::function<bool()> is_mine);

}  // namespace millpond::manager
