// A tenant whose commands race each other against its quota, through all the faults.
#pragma once

#include "sim/cluster/stage.h"

namespace millpond::sim {

// Until the calm. Throws if the tenant is ever over its quota.
Task<> race_for_quota(Stage& stage);
// Empties the tenant, requires that its whole quota can be used again, and removes it.
Task<> dismiss_customer(Stage& stage);

}  // namespace millpond::sim
