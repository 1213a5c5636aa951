// Keeping a temporary disk or snapshot for as long as its command runs.
#pragma once

#include <string>
#include <vector>

#include "runtime/rpc/network.h"

namespace millpond::admin {

// Managers remove a temporary once they have watched it for this long and seen no renewal.
inline constexpr Duration kTemporaryLife = 20s;

// Renews the temporary of the intent `made_by`, which need not exist yet, until it is cancelled.
Task<> keep_renewing(rpc::Network& network, std::vector<std::string> managers, uint64_t made_by);

}  // namespace millpond::admin
